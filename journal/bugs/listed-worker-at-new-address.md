# A worker that the connection file listed refused a new address

A lead of a reviewer, which is a model. It was read, and not run.

- **How it showed:** The node exited with code 2, which systemd does not restart.
- **Cause:** The catalog's commands wrote appointed workers into the connection file, which fixes a member's address.
- **Fix:** Stand-ins are now in no connection file, see `../waiting-is-the-default.md`. For a named member the refusal is right, and now says how to move it.
- **Test:** None of its own.
- **Cost:** None.
