# A package's last try could hide why it had refused a cluster

**Found by** `make test`, on a crowded machine.

**How it showed.** A client that would not believe a lone node ended with "no reply in time", and not with "may be a stranger". Nothing had been applied.

**Cause.** A call ends with the reason of its last attempt. A survey that began just before the deadline had no time to hear from any node.

**Fix.** A survey that fails as the time runs out leaves the earlier reason standing, in both packages.

**Test.** "one host of a name is not believed for its silent others", which meets that moment only now and then.
