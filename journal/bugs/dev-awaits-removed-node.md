# `larch dev` could wait for ever on a removed node

**How it showed.** A cluster was stopped just after `larch node remove`. In 3 of 91 resumptions on a busy machine, three nodes served and `larch dev` never said so.

**Found by.** `TestDevResumesWithoutARemovedNodeAndWithAnEmptiedFolder`, which failed now and then.

**Cause.** A removed node exits at its start if a seed refuses it. If it hears of its removal only afterwards, it goes on running and is never ready. `larch dev` waited for it to be ready or to exit.

**Fix.** A node says that it was removed when it is asked who it is, and `larch dev` then does without it.

**Cost.** One field in the admin service.

**Test.** That one, which meets the race only by chance.
