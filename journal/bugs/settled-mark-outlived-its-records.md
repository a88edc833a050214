# A token's mark of settled doubts outlived its records

A token gives up the doubts that have turned up, and keeps a mark that takes them out of its other copies too. That is safe only while the token covers those writes.

Two paths kept the mark and dropped the records: the Go client, when it takes a token from a node that it has left, and `RESET`, when the node cannot honour the token. On an island that lacked an old uncertain `SET`, a later `DEL` or increment could then lose to it at the merge.

A second reader found both in the code. Both now drop the mark too. Each has a test that failed first; neither was run through a real split.
