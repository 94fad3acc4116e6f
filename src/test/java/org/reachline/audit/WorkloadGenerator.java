package org.reachline.audit;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.reachline.audit.Workload.KnownGraph;

/** Writes a {@link Workload}: the models of a seed, and what this machine alone says of them. */
record WorkloadGenerator(Command reachline, Path folder, Size size, long seed) {
    private static final int CANDIDATES = 4;
    private static final int LARGE_REVISIONS_WITH_FINDINGS = 2;

    private static final Pattern PROPERTY = Pattern.compile("(?m)^property \\w+ : (.*)");
    private static final Pattern PREMISE = Pattern.compile("(?m)^property \\w+ : (.*) leads to ");

    /**
     * @param revisions of each night
     * @param nightStates of the largest configuration in the night of many lines
     * @param largeStates the same for the searches that last long enough to take checkpoints
     * @param graphs how many models of each night are also queried and exported
     * @param formulas how many of such a model's properties become queries
     */
    record Size(int revisions, long nightStates, long largeStates, int graphs, int formulas) {}

    /** Adds a line with properties and 1.2 million states, which is enough for nodes to help with its export. */
    void addLargePlant() throws IOException, InterruptedException {
        night("large/plant", 1).run("--plant", "modes", "--largest", "1e5");
    }

    /** Adds models that take one core tens of seconds as zones or by composition, and revisions of the factory for the proofs. */
    void addLongJobs(Path factoryExample, int revisions) throws IOException, InterruptedException {
        // Other seeds would differ in cost by a factor of ten.
        Command line = reachline.with("generate", "model", "--family");
        line.run("transfer", "--states", "1e7", "--unit", "ms", "-o", folder.resolve(Workload.ZONES + "/transfer"));
        line.run("agv", "--states", "5e8", "--seed", 34, "-o", folder.resolve(Workload.COMPOSED + "/agv"));
        FactoryRevisions.write(factoryExample, folder.resolve(Workload.FACTORY), revisions, new Random(seed));
        for (String model : Iterables.concat(revisions(Workload.COMPOSED), revisions(Workload.FACTORY))) {
            SerialNumber.addTo(folder.resolve(model));
        }
    }

    /** Also takes in the models that have been added under {@code random}, {@code large/plant} and {@code long}. */
    Workload generate() throws IOException, InterruptedException, ExecutionException {
        night("lines", CANDIDATES * size.revisions()).run("--largest", size.nightStates());
        night("modes", CANDIDATES * size.revisions()).run("--plant", "modes", "--largest", "4e3");
        var models = new ArrayList<>(writeLargeModels());
        var studied = new ArrayList<>(revisions("large/plant"));
        models.addAll(studied);
        for (String part : List.of("random", Workload.ZONES, Workload.COMPOSED, Workload.FACTORY)) {
            models.addAll(revisions(part));
        }
        SideBySide.<List<String>>call(List.of(() -> chooseRevisions("lines"), () -> chooseRevisions("modes")))
                .forEach(models::addAll);
        models.addAll(chooseLargeRevisionsWithFindings());
        List<JsonNode> answers = results(local("check", "--no-reuse"), models);
        for (JsonNode answer : answers) {
            checkState(
                    answer.has("states") || answer.path("status").asText().equals("invalid"),
                    "No local answer: %s",
                    answer);
        }
        AuditJson.writeLines(folder.resolve(Workload.ANSWERS), answers);

        for (String night : Workload.NIGHTS) {
            Stream<String> valid = answers.stream()
                    .filter(answer -> answer.path("edges").asLong() > 0)
                    .map(answer -> answer.path("model").asText());
            studied.addAll(draw(night, size.graphs(), valid.filter(model -> model.startsWith(night + "/"))));
        }
        AuditJson.writeLines(
                folder.resolve(Workload.GRAPHS),
                SideBySide.call(studied.stream()
                        .<Callable<KnownGraph>>map(model -> () -> study(model))
                        .toList()));
        return Workload.open(folder);
    }

    /** Few revisions have a mistake, so they are sought out for up to half of a night. */
    private List<String> chooseRevisions(String night) throws IOException, InterruptedException {
        Stream<String> mistaken = results(local("check"), revisions(night)).stream()
                .filter(result -> !result.has("states") || result.findValue("trace") != null)
                .limit(size.revisions() / 2)
                .map(result -> result.path("model").asText());
        return Stream.concat(mistaken, revisions(night).stream())
                .distinct()
                .limit(size.revisions())
                .toList();
    }

    /** Returns those that have an answer. */
    private List<String> writeLargeModels() throws IOException, InterruptedException {
        Command line = reachline.with("generate", "model", "--seed", seed);
        line.run("--states", 2 * size.largeStates(), "--modes", 2, "-o", folder.resolve("large/line"));
        line.run(
                "--states",
                8 * size.largeStates(),
                "-o",
                folder.resolve(Workload.TIMED).getParent());
        write(Workload.UNTIMED, ToolRing.withAbout(2 * size.largeStates()));
        write(Workload.UNBOUNDED, """
                <pnml><net id="n" type="http://www.pnml.org/version-2009/grammar/ptnet"><page id="g">
                <place id="heap"/><transition id="add"/><arc id="a" source="add" target="heap"/>
                </page></net></pnml>
                """);
        return List.of("large/line/main.tnces", Workload.TIMED, Workload.UNTIMED);
    }

    /** What a large search finds before a fault must come through its checkpoints. */
    private List<String> chooseLargeRevisionsWithFindings() throws IOException, InterruptedException {
        night("large/night", CANDIDATES * size.revisions()).run("--no-properties", "--largest", size.largeStates());
        var chosen = new ArrayList<String>();
        for (String model : revisions("large/night")) {
            if (chosen.size() < LARGE_REVISIONS_WITH_FINDINGS
                    && results(local("check"), List.of(model)).getFirst().findValue("trace") != null) {
                chosen.add(model);
            }
        }
        return chosen;
    }

    /** The local export stays in {@code graphs}, where {@code scripts/second-opinion} reads it. */
    private KnownGraph study(String model) throws IOException, InterruptedException {
        Path file = folder.resolve(model);
        Path graph =
                Files.createDirectories(folder.resolve("graphs").resolve(model).getParent());
        Command export = local("export", "--no-reuse", file);
        export.run("-o", graph.resolve("graph.aut.gz"));
        export.run("-o", graph.resolve("graph.parquet"));
        GraphSummary summary = GraphSummary.read(graph.resolve("graph.parquet")).orElseThrow();
        checkState(
                summary.admits(GraphSummary.read(graph.resolve("graph.aut.gz")).orElseThrow()),
                "The local exports in %s differ",
                graph);

        String text = Files.readString(file);
        var formulas = new ArrayList<String>();
        for (Pattern part : List.of(PROPERTY, PREMISE)) {
            formulas.addAll(
                    draw(model, size.formulas(), part.matcher(text).results().map(found -> found.group(1))));
        }
        formulas.add("not deadlock");
        var queries = new ArrayList<JsonNode>();
        for (String formula : formulas) {
            Command.Output output = local("query", "--no-reuse", file).attempt(formula);
            // A premise that is a step is no formula.
            if (output.exitCode() != 2) {
                checkState(output.exitCode() == 0, "No local answer to %s: %s", formula, output);
                queries.add(AuditJson.reply(output.out()));
            }
        }
        return new KnownGraph(model, summary, queries);
    }

    private List<String> draw(String purpose, int most, Stream<String> choices) {
        var all = new ArrayList<>(choices.toList());
        Collections.shuffle(all, new Random(seed + purpose.hashCode()));
        return all.subList(0, Math.min(most, all.size()));
    }

    private Command night(String part, int revisions) {
        return reachline.with(
                "generate", "night", "--seed", seed, "--revisions", revisions, "-o", folder.resolve(part));
    }

    private Command local(Object... words) {
        return reachline
                .with(words)
                .with(
                        "--json",
                        "--threads",
                        Workload.LOCAL_THREADS,
                        "--memory",
                        "2g",
                        "--data",
                        folder.resolve("store"));
    }

    private void write(String model, String text) throws IOException {
        Files.createDirectories(folder.resolve(model).getParent());
        Files.writeString(folder.resolve(model), text);
    }

    private List<String> revisions(String part) throws IOException {
        try (Stream<Path> folders = Files.list(Files.createDirectories(folder.resolve(part)))) {
            return folders.filter(path -> Files.isDirectory(path) && !path.endsWith("yesterday"))
                    .sorted()
                    .map(path -> folder.relativize(path.resolve("main.tnces")).toString())
                    .toList();
        }
    }

    private List<JsonNode> results(Command check, List<String> models) throws IOException, InterruptedException {
        Command.Output output =
                check.attempt(models.stream().map(folder::resolve).toArray());
        List<JsonNode> results = output.out().lines().map(AuditJson::reply).toList();
        checkState(results.size() == models.size(), "The local check failed: %s", output.error());
        for (int index = 0; index < results.size(); index++) {
            ((ObjectNode) results.get(index)).put("model", models.get(index));
        }
        return results;
    }
}
