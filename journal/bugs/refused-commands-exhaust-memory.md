# Commands that waited in a pipeline kept memory that nothing counted

**How it showed.** One connection, with a token for one prefix, took a node of 512 MiB to 1,500: with keys that were too long, or numbers with a million zeros.

**Cause.** A command's strings lay in the buffers that it was read into, and its claim shrank to their length, or to nothing if it was refused.
The same held for a short command among blank lines, which kept 8 KiB and claimed one, and for a short value in another node's message of replies.

**Fix.** A refused command keeps only its answer. An accepted one copies each string that has no buffer to itself, and so does a value whose reply must wait.
A command that is being skipped keeps nothing, and claims nothing.

**Test.** `TestWaitingCommandsKeepNoMoreThanTheyHaveClaimed`.

**Cost.** A small allocation for each string of a Redis command. It was not measured.

**Found by.** An independent review.
