# vault-other-build-command-says-start-empty

- **Found by** the tester `vault`, a model.
- **Showed:** `catalog recover` of one release called a healthy cluster of another dead, and advised `--start-empty`.
- **Cause:** `Census` took every failed call for silence. Since the node protocol's version was raised, the call fails in the handshake: the node hangs up on the greeting.
- **Fix:** a hang-up before the greeting, or another greeting, is an `OtherProtocolException`. The `catalog` commands name those nodes in place of their usual advice.
- **Test:** `OtherReleaseTest`. The case passes with `NODES=22f48e5 COMMAND=this`.
- **Left:** the case's default runs the command of 22f48e5, whose words cannot be changed. A node that is just stopping, or a proxy before a dead one, hangs up in the same way,
  so the message says "as nodes of another release do", and an explicit `--start-empty` is not refused.
- **Following the advice** ([safe-old-command-start-empty](safe-old-command-start-empty.md)): with all four earlier commands, `--start-empty` fails and changes nothing, also if it names a node of this release.
  If it names a node that still runs the earlier release, an empty catalog starts there. That file tells what becomes of it.
