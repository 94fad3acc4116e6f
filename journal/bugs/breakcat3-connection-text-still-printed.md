# Errors still printed the connection file

Case `breakcat3-connection-text-still-printed`, found by a tester that is a model, in the [first fix](ops3-connection-text-printed-in-error.md).

- **How it showed:** The secret and the key were printed if the file's text stood behind a folder's name, or if a shell had dropped its quotes.
- **Cause:** Only the inputs were guarded, by what surrounds a credential.
- **Fix:** `CommandFailures`, through which a command's errors and their stack traces leave, hides all that has the form of a secret, a token or a key, whatever surrounds it.
  Arguments and submitted files are also recognized with escaped quotes, or with none.
- **Not removed:** Neither guard of the inputs became needless. A secret that was chosen by hand, or an encoded file, has no form, and only `ConnectionOption` withholds it.
  And results and reports, which are no errors, name their models as they were given.
- **Tests:** `MisplacedCredentialsTest.noErrorShowsACredentialWhateverSurroundsIt` and `aTextWithoutItsQuotesIsNotTakenForModels`, both seen to fail before.
- **Cost:** Any 64 hexadecimal digits in an error read `[hidden]`, also a digest in a path. A model's mistakes keep their file's name.
- **Left until [later](secret-printed-as-a-name.md):** A bare secret that was given as a model was printed as its name.
  A secret without the usual form was still printed behind a folder's name.
