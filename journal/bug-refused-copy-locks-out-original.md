# With one replica, a copy that is not believed shuts out its original (open)

**How it shows.** An outdated copy is started with `--moved`, and rightly serves nothing. The original is then refused too, until `larch recover --restored`, which loses nothing there.
`larch status` advises that command beside the copy as well, where it loses the later writes, with its usual warning.

**Found by.** An independent review of the fixes.

**Cause.** The copy begins an incarnation when it opens, and its peers record that before it is judged.

**What was done.** A copy that a witness has disproved now logs that, with the right remedy. To have it ask before it takes an incarnation would mend the rest, and is untried.

**Test.** The scenario `known-issue-refused-copy-locks-out-original` is expected to fail.
