package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.audit.Breach.Promise;

/** Judges queries and exports against those of one machine. */
final class GraphRules {
    private static final List<String> QUERY_FIELDS = List.of("states", "reachable_states", "holds", "value", "least");

    private GraphRules() {}

    static List<Breach> check(Workload workload, List<Exchange> record) {
        return record.stream()
                .flatMap(exchange -> switch (exchange.kind()) {
                    case QUERY -> exchange.succeeded() ? checkQuery(workload, exchange) : Stream.empty();
                    case EXPORT -> checkExport(workload, exchange);
                    default -> Stream.empty();
                })
                .toList();
    }

    private static Stream<Breach> checkQuery(Workload workload, Exchange query) {
        JsonNode shown = query.reply();
        JsonNode expected = workload.graphs().get(query.submission().model()).queries().stream()
                .filter(known ->
                        query.submission().has("formula", known.path("formula").asText()))
                .findFirst()
                .orElseThrow();
        return Stream.concat(
                        QUERY_FIELDS.stream().filter(field -> !shown.path(field).equals(expected.path(field))),
                        Stream.of("trace").filter(field -> shown.has(field) != expected.has(field)))
                .map(field -> Breach.of(
                        Promise.RIGHT_ANSWER,
                        query,
                        "%s is %s, not %s".formatted(field, shown.path(field), expected.path(field))));
    }

    private static Stream<Breach> checkExport(Workload workload, Exchange export) {
        if (!export.reply().has("graph")) {
            return export.succeeded() && !export.submission().has("way", "first share")
                    ? Stream.of(Breach.of(Promise.EXPORT_IS_WHOLE, export, "It succeeded, but left no whole graph"))
                    : Stream.empty();
        }
        GraphSummary shown = AuditJson.MAPPER.convertValue(export.reply().path("graph"), GraphSummary.class);
        // An export that ends early may leave the one that it was to replace.
        Stream<String> models =
                export.succeeded() ? Stream.of(export.submission().model()) : workload.graphs().keySet().stream();
        return models.anyMatch(model -> isGraphOf(workload, model, shown))
                ? Stream.empty()
                : Stream.of(Breach.of(Promise.EXPORT_IS_WHOLE, export, "It looks complete, but is " + shown));
    }

    private static boolean isGraphOf(Workload workload, String model, GraphSummary shown) {
        JsonNode answer = workload.answers().get(model);
        return shown.states() == answer.path("states").asLong()
                && shown.edges() == answer.path("edges").asLong()
                && workload.graphs().get(model).summary().admits(shown);
    }
}
