# A short pipeline and the node waited for each other, until go-redis sent it again

**How it showed.** With no fault, go-redis at its defaults sent an `INCR`, 40 `GET`s and 8 `SET`s of 1 MB in one pipeline. The count rose by up to four, once with no error.

**Found by.** An independent review of the clients.

**Cause.** The library reads no reply until it has sent everything, and the node read no further until its replies had been taken. [The deadline](refusal-outlasts-library-timeout.md) did not run
through that wait, and a refusal needed memory like any other reply.

**Fix.** The wait ends at the deadline. A late command that finds no room is only counted, and its refusal is written when the earlier replies have gone. That pipeline is now answered in 2.55 s, and counts once.
Counting stops after another 2.5 s, so that a client which never reads cannot keep its memory by sending.

**Test.** `TestAPipelineIsReadToItsEndThoughItsRepliesFindNoRoom`, `TestWhatIsCountedAsRefusedHasChangedNothingAndHasAnEnd`.

**Cost.** None: the commands that now get `TRYAGAIN` used to time out.

**Tried and failed.** Counting only commands on keys: one `PING`, `ECHO` or `CLIENT SETNAME` among them brought the jam back. And a pipeline that had yet to write was never late, so for go-redis and redis-py,
a read's time now runs while their replies lie untaken.

**Not covered.** A command that changes the session, such as `AUTH` or `MULTI`, needs its own reply, and still waits for room, so it can jam a pipeline in whose middle it stands. So does `ECHO`, with which `redis-cli --pipe` ends, unless it is from go-redis or redis-py.
