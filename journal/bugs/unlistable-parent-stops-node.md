# A node did not start under a parent that it could not list

**How it showed.** Under another user's folder of mode 0711, a node exited with "permission denied".

**Found by.** An independent review of disks.

**Cause.** Each start opened the parent, to sync the folder's name.

**Fix.** That sync is left out where the parent may not be opened.

**Test.** `TestAFolderOpensUnderAParentThatCannotBeListed`.

**Cost.** None.
