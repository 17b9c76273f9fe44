# In a rush, a cart that had failed left its lines held

**How it showed.** With no fault, 5,000 shoppers shared one Go client. Up to 184 carts failed and gave up their releases within half a second, so hundreds of units stayed held for their whole ttl. Some sales stopped half way.

**Found by.** An independent review of the clients.

**Cause.** The releases and commits were promised the client's whole timeout, but like any command they ended at a refusal for load. The load that failed a cart failed its undoing too.

**Fix.** A cart's releases and commits wait out an overload, as the Redis port's commands do.

**Test.** `TestACartsReleasesAndSalesWaitOutAnOverload`, which failed before.

**Cost.** Under overload those calls return later. `WithMaxPending` still bounds them.
