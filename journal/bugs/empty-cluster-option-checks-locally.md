# An empty `--cluster` checked locally without saying so

A lead of a tester, which is a model.

- **How it showed:** `--cluster "$UNSET"` ran the night on the caller's machine. The launcher also gave it a client's heap and collector, whatever `--memory`.
- **Cause:** An empty name meant no cluster, and the launcher looked only for the option's name.
- **Fix:** The command says so on standard error, and the launcher looks at the value.
- **Test:** `CheckCommandTest.anEmptyClusterOptionSaysThatTheCheckIsLocal`
- **Cost:** None.
- **What failed or was set aside:** A refusal would break scripts that override `REACHLINE_CLUSTER` in this way.
