# The status gave no cause for a link that could not be made

**Found by** a model-run tester of the operator's tools, on 0.1.0. With a wrong secret, or a seed whose name did not resolve, the status said "All is well", or blamed the network. Only the log had the cause.

**Fix.** The warning `cannot_link` gives the last lookup's errors, and a refusal of this node's own probe in the last 30 s. Such a refusal is not signed, so it is only shown, and nothing acts on it.

**Tests.** `TestTheStatusNamesASeedThatDoesNotResolve`, and the stolen secret in `cmd/atoll/secret_test.go`.

**Left.** A spare path that has died while another carries the link raises no warning. Only its gateway knows of it, and nothing tells a node that a path was taken away on purpose.
