# `cluster up --from-files` dropped the comments of a node.toml

An independent model tester of side channels found it.

**How it showed.** A file was edited after an interrupted first start. The next `cluster up` rewrote it without its comments, although no size changed.

**Cause.** `resize_nodes` wrote every file whose sizes had not been edited.

**Fix.** It writes a file only if its sizes change. Such a file still loses its comments.

**Test.** `tests/deploy/test_local_cluster_sizes.py`.

**Also seen once.** One Ctrl-C during the first start printed a traceback of asyncio, after which the command cleaned up correctly. It has no fix and no test.
