package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A folder of models, with their answers from a local check without reuse. Models are named by their paths within the
 * folder, so it can be moved to another machine.
 */
record Workload(Path folder, Map<String, JsonNode> answers, Map<String, KnownGraph> graphs) {
    static final String UNBOUNDED = "unbounded/main.pnml";
    static final String TIMED = "timed/main.tnces";
    static final String UNTIMED = "untimed/main.tnces";
    static final String ZONES = "long/zones";
    static final String COMPOSED = "long/composed";
    static final String FACTORY = "long/factory";
    static final String ANSWERS = "answers.jsonl";
    static final String GRAPHS = "graphs.jsonl";
    static final int LOCAL_THREADS = 4;

    /**
     * The folders of small models that share most of their work: a night of many lines, a night of one line in many
     * modes, and the oracle's random models, which alone have local properties, fairness and least times.
     */
    static final List<String> NIGHTS = List.of("lines", "modes", "random");

    /** A model that clients also query and export, with what those commands give locally, without reuse. */
    record KnownGraph(String model, GraphSummary summary, List<JsonNode> queries) {}

    static Workload open(Path folder) throws IOException {
        var answers = new TreeMap<String, JsonNode>();
        AuditJson.readLines(folder.resolve(ANSWERS), JsonNode.class)
                .forEach(answer -> answers.put(answer.path("model").asText(), answer));
        var graphs = new TreeMap<String, KnownGraph>();
        AuditJson.readLines(folder.resolve(GRAPHS), KnownGraph.class)
                .forEach(graph -> graphs.put(graph.model(), graph));
        return new Workload(folder, answers, graphs);
    }

    /** Returns what a search of a model holds its states in, unless a method is forced. */
    static String kindOf(String model) {
        if (model.startsWith(ZONES) || model.startsWith(FACTORY)) {
            return "zones";
        }
        return model.equals(UNTIMED) ? "untimed" : "timed";
    }

    /** The models under a folder, such as one of the {@link #NIGHTS}. */
    List<String> models(String part) {
        return answers.keySet().stream()
                .filter(model -> model.startsWith(part + "/"))
                .toList();
    }

    /** A large revision whose local check took over a minute may take that much processor time beyond the audit's limit. */
    Duration extraTimeFor(String model) {
        long seconds = answers.containsKey(model)
                ? answers.get(model).at("/work/seconds").asLong()
                : 0;
        return Duration.ofSeconds(model.startsWith("large/night/") && seconds > 60 ? LOCAL_THREADS * seconds : 0);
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
}
