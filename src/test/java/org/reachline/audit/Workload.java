package org.reachline.audit;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A folder of models, with their answers from a local check without reuse. Models are named by their paths within the
 * folder, so it can be moved to another machine.
 */
record Workload(Path folder, Map<String, JsonNode> answers) {
    static final String UNBOUNDED = "unbounded/main.pnml";
    static final String TIMED = "timed/main.tnces";
    static final String UNTIMED = "untimed/main.tnces";
    private static final String ANSWERS = "answers.jsonl";
    private static final int LARGE_REVISIONS_WITH_FINDINGS = 2;

    /** The sizes are the states of a night's largest configuration. */
    record Size(int revisions, long nightStates, long largeStates) {}

    static Workload open(Path folder) throws IOException {
        var answers = new TreeMap<String, JsonNode>();
        AuditJson.readLines(folder.resolve(ANSWERS), JsonNode.class)
                .forEach(answer -> answers.put(answer.path("model").asText(), answer));
        return new Workload(folder, answers);
    }

    static Workload generate(Command reachline, Path folder, Size size, long seed)
            throws IOException, InterruptedException {
        Command generate =
                reachline.with("generate", "night", "--no-properties", "--seed", seed, "--revisions", size.revisions());
        generate.run("--largest", size.nightStates(), "-o", folder.resolve("night"));
        generate.run("--largest", size.largeStates(), "-o", folder.resolve("large"));
        reachline.run(
                "generate",
                "model",
                "--seed",
                seed,
                "--states",
                2 * size.largeStates(),
                "--modes",
                2,
                "-o",
                folder.resolve("large/line"));
        reachline.run(
                "generate",
                "model",
                "--seed",
                seed,
                "--states",
                8 * size.largeStates(),
                "-o",
                folder.resolve(TIMED).getParent());
        Files.createDirectories(folder.resolve(UNTIMED).getParent());
        Files.writeString(folder.resolve(UNTIMED), ToolRing.withAbout(2 * size.largeStates()));
        Files.createDirectories(folder.resolve(UNBOUNDED).getParent());
        Files.writeString(folder.resolve(UNBOUNDED), """
                <pnml><net id="n" type="http://www.pnml.org/version-2009/grammar/ptnet"><page id="g">
                <place id="heap"/><transition id="add"/><arc id="a" source="add" target="heap"/>
                </page></net></pnml>
                """);

        Command check =
                reachline.with("check", "--json", "--threads", 4, "--memory", "2g", "--data", folder.resolve("store"));
        var models = new ArrayList<>(revisions(folder.resolve("night")));
        models.add(folder.resolve("large/line/main.tnces"));
        models.add(folder.resolve(TIMED));
        models.add(folder.resolve(UNTIMED));
        // What a large search finds before a fault must come through its checkpoints.
        results(check, revisions(folder.resolve("large"))).stream()
                .filter(result -> !result.findValues("trace").isEmpty())
                .limit(LARGE_REVISIONS_WITH_FINDINGS)
                .forEach(result -> models.add(Path.of(result.path("model").asText())));

        var lines = new StringBuilder();
        for (JsonNode answer : results(check.with("--no-reuse"), models)) {
            checkState(answer.has("states"), "No local answer: %s", answer);
            Path model = folder.relativize(Path.of(answer.path("model").asText()));
            lines.append(AuditJson.line(((ObjectNode) answer).put("model", model.toString())));
        }
        Files.writeString(folder.resolve(ANSWERS), lines);
        return open(folder);
    }

    /** The models under {@code night} or {@code large}. */
    List<String> models(String part) {
        return answers.keySet().stream()
                .filter(model -> model.startsWith(part + "/"))
                .toList();
    }

    /** The {@code sources} of a submission: all files in the model's folder. */
    JsonNode sources(String model) throws IOException {
        Path main = folder.resolve(model);
        ObjectNode sources = AuditJson.MAPPER
                .createObjectNode()
                .put("main", main.getFileName().toString());
        ObjectNode files = sources.putObject("files");
        try (Stream<Path> paths = Files.walk(main.getParent())) {
            for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
                files.put(
                        main.getParent().relativize(file).toString(),
                        Base64.getEncoder().encodeToString(Files.readAllBytes(file)));
            }
        }
        return sources;
    }

    private static List<Path> revisions(Path night) throws IOException {
        try (Stream<Path> folders = Files.list(night)) {
            return folders.filter(path -> path.getFileName().toString().matches("r\\d+"))
                    .sorted()
                    .map(path -> path.resolve("main.tnces"))
                    .toList();
        }
    }

    private static List<JsonNode> results(Command check, List<Path> models) throws IOException, InterruptedException {
        Command.Output output = check.attempt(models.toArray());
        List<JsonNode> results = output.out().lines().map(AuditJson::reply).toList();
        checkState(results.size() == models.size(), "The local check failed: %s", output.error());
        return results;
    }
}
