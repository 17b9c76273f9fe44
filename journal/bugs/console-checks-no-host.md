# A web page could read the console of a node on loopback

**How it showed.** An independent review saw that any `Host` was answered. A site can have its name lead to 127.0.0.1, and a browser then lets its pages read the answers.

**Cause.** Nothing looked at `Host`.

**Fix.** Without `--certs`, a port on loopback answers only to `localhost` or an IP address. The probes answer to any name.

**Test.** `TestAnOpenConsoleOnLoopbackAnswersOnlyToItsOwnNames`.

**Cost.** A proxy in front of such a port must not pass its own name on.

**Found by.** An independent review.
