# Four messages misled

**Found by** testers, all models. There are no cases.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| A watchdog's failure pointed at `<standard>:114`. So did a lost event or an idle transition of any standard module. | A member has the location of its declaration. | A member of a standard module has that of the user's instance. | `StandardLibraryTest.whatIsFound…` |
| "The response can miss its time, which is at most 55" | "Its time" read as the response's. | "The response can break its limit: it must take at most 55" | `DecidingDriverTest` |
| A count at its limit called any exact loop costly. One line was as slow without it. | The advice goes by the net's structure alone. | It says that the loop is a possible cause, and was not measured. To measure it would take a second count. | `ClockSetKindTest` |
| A 400 echoed a bad `options.method`, even the secret. So did those for fields, parameters and paths. | Only results and lists were filtered. | Every refusal passes one filter. That goes by form: hiding the secret's known start, as results do, would let a token's holder guess it a letter at a time. | `ApiServerTest.noRefusalQuotesACredential` |

**Cost:** a warning on a standard module now stands once for each instance's line.
