# K20: every connection file holds the secret and the TLS key

Case `K20`. A model found it in the project's own documents, and no tester has a case for it. Not changed, and it has no test.

No promise is broken: the manual says that whoever has the file can do everything, and no promise separates users from nodes. A fix is possible: a second
secret for clients, and a file without the key. That is a new feature with a new file format, and all files already handed out would need a change
of the secret. It was not made.
