# A member refused a connection file that spelled its address in another way

Case `ops1-new-member-refuses-rewritten-file`. Found by a tester, which is a model.

**How it showed.** After a recovery that named `localhost`, the node with `--host 127.0.0.1` exited 2.

**Cause.** Hosts were compared as text.

**Fix.** Two spellings of one address agree. In turn, `cluster init` and `catalog recover` now refuse members on one host whose ports collide, which was a known issue.

**Test.** `ClusterCommandTest`.

**Cost.** None.
