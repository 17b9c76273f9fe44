# `larch export` replaced a link, a pipe or a device with a file

**How it showed.** Given a link to a file on a backup volume, it succeeded and left that file's old counts. As root, given `/dev/stdout`, it would have replaced that and sent nothing down the pipe.

**Found by.** An independent review of the operator's tools.

**Cause.** It writes another file and renames that, whatever has the name.

**Fix.** A link to a file is followed. Anything else that is not a file is refused, as is a link that leads nowhere, and the file to which standard output goes. The new file has the old one's mode, less the umask, and belongs to whoever ran the export.

**Test.** `TestAnExportReplacesNothingButAFile`, which failed before.

**Cost.** None. **Tried and failed.** Nothing.
