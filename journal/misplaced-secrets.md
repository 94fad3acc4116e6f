# Secrets in the wrong place

0.6.0 printed a secret that was chosen by hand and given as a model. It also quoted a file that held only a secret. I tried such files as a model, an import, an old model, a trace, a formula file and saved answers. All but the formula file quoted the first word.

| Option | Result |
|---|---|
| Accept only generated secrets | Clusters of earlier releases would not start, and a command without a cluster would still print one. |
| Filter all output | 64 hexadecimal digits are also a model's name, if a build names it by a digest. A filter for long arguments would garble the addresses in advice. |
| **A prefix for new secrets** | `secret.` makes one certain, so it is refused in any argument and any submitted file. |
| **Quote no first word** | A file that does not begin like a model, or like JSON, gets the place and what was expected. A near miss such as `modul` is still quoted. |
| **Quote no long, useless argument** | It needs no knowledge of the secret. Options, names with a known ending, jobs' ids and existing folders are still shown. |

The last rule starts at 12 characters. At 8 it would hide a mistyped `revisions`. Its price is that a missing folder with a long name is shown as `[hidden]`.

What no rule can do: a short secret that was chosen by hand looks like any typing error. It is hidden only if the command has the connection file. One that is given where any word is valid, such as an output's name, is used as that.

The first draft read every `.json` argument as a connection file, and so found that a file holding `null` was read as no object at all. That is now an error.

`MisplacedCredentialsTest` now runs its earlier cases on a secret without the prefix, which is the harder form. Its known issue has become a plain test.

## A second look

Another tester, a model, tried this on real processes. A secret of the old form was still printed as an output's name, as the name in `--set`, and after `--accept`. A command that has the connection file now refuses any argument that holds its secret, from 12 characters on, unless a file of that name exists. A shorter secret could be a word that the user means. Without the file nothing tells such a secret from a name, nor a missing folder from a secret, so both are limits in `docs/promises.md`.

`MisplacedCredentialsTest` is stricter than before: it keeps every case, on the harder form, and looks for a part of the secret in place of the whole.
