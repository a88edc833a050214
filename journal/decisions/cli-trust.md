# The command line pins its own node's certificate

The deploying guide runs `atoll status --wait` after each restart, and the manual says that a node's config file points every
command at that node. With `tls-cert` in the file, that failed: the command spoke plain TCP.

A command now takes `tls-cert` to mean "the node has exactly this certificate", unless `--tls` or `--ca-file` says whom to trust.

- **Using the certificate as a root** lost. The file's address is where the node listens, often `0.0.0.0`, and the check of the name would fail.
- **Asking for `ca-file` too** lost for the same reason, and is one more setting to get wrong.

The cost: between a change of the file and the node's restart, commands refuse the node, and name the file.
