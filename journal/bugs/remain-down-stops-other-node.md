# `cluster down` stopped another node that had taken a dead one's process id

A lead of a tester, shown by a fixer. Both are models.

- **How it showed:** node-1 was stopped, and the id of a node-10 that was started by hand was written to `pids/node-1`, as if the system had used it again. `cluster ps` called node-1 running, and `cluster down` stopped node-10.
- **Cause:** `Processes.find` took any command line that contained the node's folder: also `node-10`, a longer path, or a program that only reads there.
- **Fix:** The line must have `--data`, the folder and a space. Every release has started its nodes so.
- **Test:** `ProcessesTest`, in which three of four forms failed before. On real processes node-10 now lives.
- **Cost:** None.
