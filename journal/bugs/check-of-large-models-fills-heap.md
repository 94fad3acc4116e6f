# `check --cluster` of many large models filled the heap, and `submit` held back its ids

No case. Found by a fixer and a tester, both models.

- **How it showed:** 64 models of 2 MB ended a command with a heap of 128 MB, if the cluster was slow or down. `submit` printed no id until its last model had room, so an interrupt hid durable jobs. With the cluster down, each upload waited its own 30 s.
- **Cause:** Only `submit` limited the bytes under way, and it did so on the thread that prints. `check` kept each model until its report.
- **Fix:** `Submitter` has the limit for both, and never blocks its caller. `check` keeps the files only while the heap can spare them, and otherwise asks the cluster for them. Once an upload has given up on the cluster, the later models fail at once, as "not sent".
- **Test:** `LargeSubmissionTest`. No test shows the early ids.
- **Cost:** After an outage of over 30 s, a command sends none of its remaining models, though the cluster may be back.
