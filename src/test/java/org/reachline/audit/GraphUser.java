package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.reachline.audit.Exchange.Kind;

/**
 * Queries and exports the graphs of jobs with the product's commands, and records what they leave. For one thread.
 *
 * @param folder this user's own, for the exports
 */
record GraphUser(Recorder recorder, Workload workload, Path folder) {
    /** The owner of the exports' jobs. One export may have its graph made several times. */
    static final String EXPORTER = "exports";

    /** The commands choose their jobs' names, so each query has an owner of its own, which starts with this. */
    static final String ASKER = "query-";

    private static final int LONGEST_LIFE_MILLIS = 1500;

    void query(Exchange job, SplittableRandom random) throws IOException, InterruptedException {
        List<JsonNode> queries = workload.graphs().get(job.submission().model()).queries();
        String formula =
                queries.get(random.nextInt(queries.size())).path("formula").asText();
        Command query = command("query", ASKER + Long.toHexString(random.nextLong()), job)
                .with("--json", formula);
        long sent = System.nanoTime();
        Command.Output output = random.nextInt(3) == 0 ? query.attempt("--method", "explore") : query.attempt();
        JsonNode reply = AuditJson.reply(output.exitCode() == 0 ? output.out() : output.toString());
        note(Kind.QUERY, job, Map.of("formula", formula), sent, new Api.Reply(output.status(), reply));
    }

    /** Exports at one go, in two shares, or again after a kill. Now and then the last export is still in the way. */
    void export(Exchange job, SplittableRandom random) throws IOException, InterruptedException {
        int way = random.nextInt(6);
        if (way == 0 || random.nextInt(3) > 0) {
            Disk.delete(folder);
        }
        Path output = Files.createDirectories(folder).resolve(way == 1 ? "graph.aut" : "graph.parquet");
        Command export = command("export", EXPORTER, job).with("-o", output);
        if (way == 0) {
            if (export(job, export.with("--part", "2/2"), output, "first share").succeeded()) {
                export(job, export.with("--part", "1/2"), output, "last share");
            }
        } else if (random.nextBoolean()) {
            long sent = System.nanoTime();
            Duration life = Duration.ofMillis(random.nextInt(1 + random.nextInt(LONGEST_LIFE_MILLIS)));
            noteExport(job, sent, export.killAfter(": writing ", life), output, "killed");
            export(job, export, output, "again");
        } else {
            export(job, export, output, "whole");
        }
    }

    private Exchange export(Exchange job, Command export, Path output, String way)
            throws IOException, InterruptedException {
        long sent = System.nanoTime();
        return noteExport(job, sent, export.attempt(), output, way);
    }

    private Exchange noteExport(Exchange job, long sent, Command.Output ending, Path output, String way)
            throws IOException {
        ObjectNode reply = AuditJson.MAPPER
                .createObjectNode()
                .put("exit_code", ending.exitCode())
                .put("said", ending.error());
        GraphSummary.read(output).ifPresent(summary -> reply.set("graph", AuditJson.MAPPER.valueToTree(summary)));
        int status = way.equals("killed") && ending.wasKilled() ? Exchange.NO_REPLY : ending.status();
        Map<String, Object> options = Map.of("output", output.getFileName().toString(), "way", way);
        return note(Kind.EXPORT, job, options, sent, new Api.Reply(status, reply));
    }

    private Exchange note(Kind kind, Exchange job, Map<String, Object> options, long sent, Api.Reply reply)
            throws IOException {
        AuditedSubmission checked = job.submission();
        var asked = new AuditedSubmission(checked.label(), checked.owner(), checked.model(), options);
        return recorder.append(kind, asked, "", "command", sent, reply);
    }

    private Command command(String name, String owner, Exchange job) {
        return recorder.command(name)
                .under(Command.of("env", "REACHLINE_OWNER=" + owner))
                .with("--job", job.job(), "--threads", 1, "--memory", "600m", "--data", folder.resolve("data"));
    }
}
