# Idle connections took the files that the disk needed

**Found by** a model-run tester of limits (`test/cases/limits/connections-starve-disk.py`).

**How it showed.** With a limit of 1,024 open files, 1,100 connections that sent nothing made a checkpoint fail. The host gave up its duty, and its island of two saved nothing while they stayed. It needed no password.

**Cause.** The limits on connections took no notice of the limit on open files.

**Fix.** Both ports' limits are fitted to that at the start, less 128 for the disk and the mesh, and the node says so.

**Test.** `TestConnectionsLeaveOpenFilesForTheDisk`.

**Cost.** The full limits need 13,200 open files. With 1,024 a node takes 674 app connections and 74 over HTTP.
