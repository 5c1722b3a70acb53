# A backup replaced the link or the pipe that it was given

## How it showed

`tessera backup LINK` exited with 0, put a regular file in the link's place, and left the file behind the link as it was. A named pipe was replaced in the same way, and its reader got nothing. As root, the same would have happened to a device.

## Cause

The draft was renamed onto the given path, and a rename acts on the last name itself.

## Options

- **Open the path and write to it.** That follows links and serves pipes, but a backup that fails then destroys the previous one.
- **Stream a checked draft into any special file.** That would make `/dev/null` a success. A block device would take a backup that cannot be read back, because the checksum is found from the file's size. A pipe without a reader would hang a nightly job.
- **Follow links, refuse all else, and offer the standard output.** This was chosen. The shell can then connect a pipe, and its user has asked for that.

## Fix

`BackupDestination` follows links one by one, so that a dangling link creates its target, and puts the draft in the target's folder. It refuses folders, pipes, devices, loops and missing folders before the cluster is asked anything.
`/dev/stdout` needs a rule of its own. If the output is redirected, it leads through `/proc` to a regular file, but a new file of that name is not the one that the shell has open.

With `-`, the backup is checked in the temporary folder and then copied to the standard output, unless that is a terminal or `/dev/null`. The report goes to the standard error.

No other command of the product writes a file that its user names. `salvage` prints, and the load generator opens its reports' paths, which follows links.

## Test

`BackupDestinationTest`, and `BackupRestoreTest.aBackupOnTheStandardOutputHasNothingElseInIt`.
