package org.reachline.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.reachline.audit.Exchange.Kind;

/** Sends single requests, and appends each with its reply to the record. Thread-safe. */
final class Recorder {
    private static final int BULK_BYTES = 1 << 20;

    private final Api api;
    private final Command reachline;
    private final Path connectionFile;
    private final Workload workload;
    private final Path record;

    Recorder(Api api, Command reachline, Path connectionFile, Workload workload, Path record) throws IOException {
        this.api = api;
        this.reachline = reachline;
        this.connectionFile = connectionFile;
        this.workload = workload;
        this.record = Files.createFile(record);
    }

    Api api() {
        return api;
    }

    /** Returns one of the product's commands, for this cluster. */
    Command command(String name) {
        return reachline.with(name, "--cluster", connectionFile);
    }

    List<String> members() {
        return api.members();
    }

    Exchange submit(String member, AuditedSubmission submission) throws IOException, InterruptedException {
        ObjectNode body = AuditJson.MAPPER
                .createObjectNode()
                .put("key", submission.label())
                .put("model", submission.label())
                .put("owner", submission.owner());
        body.putPOJO("options", submission.options()).set("sources", sources(submission));
        long sent = System.nanoTime();
        Api.Reply reply = api.post(member, "jobs", body.toString());
        return append(Kind.SUBMIT, submission, reply.body().path("job").asText(), member, sent, reply);
    }

    private ObjectNode sources(AuditedSubmission submission) throws IOException {
        ObjectNode sources = workload.sources(submission.model()).deepCopy();
        if (submission.owner().equals(AuditedSubmission.BULKY_OWNER)) {
            byte[] noise = new byte[BULK_BYTES];
            new SplittableRandom(submission.label().hashCode()).nextBytes(noise);
            sources.withObject("files").put("unused", noise);
        }
        if (SerialNumber.isIn(submission.model())) {
            sources.withObject("/questions/constants").put(SerialNumber.CONSTANT, SerialNumber.of(submission));
        }
        return sources;
    }

    /** Submits through the product's own client, which picks members and repeats the request by itself. */
    Exchange submitByCommand(String label, String model) throws IOException, InterruptedException {
        // That client calls a model by its path, so a link gives each submission a name of its own.
        Path main = workload.folder().resolve(model);
        Path links = Files.createDirectories(record.resolveSibling("links"));
        Path path =
                Files.createSymbolicLink(links.resolve(label), main.getParent()).resolve(main.getFileName());
        long sent = System.nanoTime();
        Command.Output output = command("submit").attempt(path);
        int status = switch (output.exitCode()) {
            case 0 -> 201;
            // A model with a mistake gets a job too.
            case 2 -> output.out().isBlank() || workload.answers().get(model).has("states") ? 400 : 201;
            case 3 -> Exchange.NO_REPLY;
            default -> 400;
        };
        var submission = new AuditedSubmission(path.toString(), "", model, Map.of());
        return append(
                Kind.SUBMIT,
                submission,
                output.out().strip(),
                "submit",
                sent,
                new Api.Reply(status, AuditJson.reply(output.error())));
    }

    Exchange read(String member, Exchange accepted, int waitSeconds) throws IOException, InterruptedException {
        long sent = System.nanoTime();
        Api.Reply reply = api.get(member, "jobs/" + accepted.job() + "?wait=" + waitSeconds);
        return append(Kind.READ, accepted.submission(), accepted.job(), member, sent, reply);
    }

    Exchange cancel(String member, Exchange accepted) throws IOException, InterruptedException {
        long sent = System.nanoTime();
        Api.Reply reply = api.post(member, "jobs/" + accepted.job() + "/cancel", "");
        return append(Kind.CANCEL, accepted.submission(), accepted.job(), member, sent, reply);
    }

    /** Records all pages as one reply. */
    Exchange list(String member) throws IOException, InterruptedException {
        long sent = System.nanoTime();
        ObjectNode all = AuditJson.MAPPER.createObjectNode();
        Api.Reply page = api.get(member, "jobs");
        while (page.status() == 200) {
            page.body().path("jobs").forEach(all.withArray("jobs")::add);
            if (!page.body().hasNonNull("next")) {
                return append(Kind.LIST, null, "", member, sent, new Api.Reply(200, all));
            }
            page = api.get(member, "jobs?after=" + page.body().path("next").asText());
        }
        return append(Kind.LIST, null, "", member, sent, page);
    }

    Exchange append(Kind kind, AuditedSubmission submission, String job, String server, long sent, Api.Reply reply)
            throws IOException {
        var exchange =
                new Exchange(kind, submission, job, server, sent, System.nanoTime(), reply.status(), reply.body());
        String line = AuditJson.line(exchange);
        synchronized (this) {
            Files.writeString(record, line, StandardOpenOption.APPEND);
        }
        return exchange;
    }
}
