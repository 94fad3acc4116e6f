# An upgrade from the build 6e52bd64 ends all tokens

Case `breakcat2-upgrade-from-landed-ends-tokens`, found by a tester that is a model.

That build wrote marks but no register, so its copy looks like one that was moved into a data folder of 0.5.0, which must not be believed.
It was no release, and no job is lost, so this is left as it is.
