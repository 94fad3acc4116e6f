# An error printed the connection file

Case `ops3-connection-text-printed-in-error`, found by a tester that is a model.

- **How it showed:** With the file's text in `REACHLINE_CLUSTER`, commands and nodes printed the secret and the key, and "File name too long".
- **Cause:** Any text was taken for a path, and messages quote paths and wrong arguments.
- **Fix:** `ConnectionOption` passes a value on only if something shows that it is a path: it exists, its first folder exists, or it ends in `.json`. That also covers a bare secret and Base64.
  A command line that holds a token or a connection file's text, by their form, is refused before it is parsed.
- **Test:** `MisplacedCredentialsTest`, seen to fail before.
- **Cost:** A mistyped connection file without a folder or that ending is not named in the error.
- **Later:** [Errors themselves hide credentials](breakcat3-connection-text-still-printed.md).
