package org.reachline.audit;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Draws the mix of models and options that clients submit. For one thread. */
final class Submissions {
    private static final int MOST_SPREAD = 4;

    private final Workload workload;
    private final String owner;
    private final SplittableRandom random;
    private int count;

    Submissions(Workload workload, String owner, SplittableRandom random) {
        this.workload = workload;
        this.owner = owner;
        this.random = random;
    }

    AuditedSubmission revision() {
        String model = pickRevision();
        Map<String, Object> options = switch (random.nextInt(14)) {
            case 0, 1 -> Map.of("reuse", false);
            case 2 -> spread();
            case 3 -> Map.of("method", "explore", "checkpoint_seconds", 1);
            // Composition refuses some of the oracle's models.
            case 4, 5 -> model.startsWith("random/") ? Map.of() : Map.of("method", "compose");
            case 6 -> Map.of("fail_fast", true);
            case 7 -> Map.of("method", "words");
            case 8 -> Map.of("keep_graph", true);
            case 9 -> Map.of("method", "zones", "checkpoint_seconds", 1);
            default -> Map.of();
        };
        return of(model, options);
    }

    /** Returns a job to query or export. Some keep no graph, which must then be made. */
    AuditedSubmission withKnownGraph(boolean preferLarge) {
        List<String> known = List.copyOf(workload.graphs().keySet());
        List<String> large =
                workload.models("large").stream().filter(known::contains).toList();
        Map<String, Object> options = switch (random.nextInt(6)) {
            case 0 -> Map.of();
            case 1 -> Map.of("keep_graph", true);
            case 2 -> Map.of("keep_graph", true, "reuse", false, "method", "words");
            case 3 -> Map.of("keep_graph", true, "reuse", false, "spread", 3, "checkpoint_seconds", 1);
            default -> Map.of("keep_graph", true, "method", "explore");
        };
        return of(pick(preferLarge && !large.isEmpty() ? large : known), options);
    }

    /** Returns every revision of the line with 40 modes. Half are without reuse, so that their tasks are really run. */
    List<AuditedSubmission> nightOfModes() {
        return workload.models("modes").stream()
                .map(model -> of(model, Map.of("reuse", random.nextBoolean())))
                .toList();
    }

    AuditedSubmission large() {
        return of(pick(workload.models("large")), random.nextInt(3) == 0 ? Map.of("reuse", false) : spread());
    }

    /** Without a spread, the scheduler resizes the group as other tasks come and go. */
    AuditedSubmission longSearch(String model) {
        return of(
                model,
                random.nextInt(4) == 0
                        ? spread()
                        : Map.of("reuse", false, "checkpoint_seconds", 1 + random.nextInt(3)));
    }

    /** Returns a search in milliseconds. The factory's has properties, and shows verdicts while it counts. */
    AuditedSubmission zones() {
        String model = pick(workload.models(random.nextBoolean() ? Workload.ZONES : Workload.FACTORY));
        return of(model, random.nextInt(3) == 0 ? Map.of("reuse", false, "checkpoint_seconds", 1) : spread());
    }

    AuditedSubmission spreadSearch() {
        return of(random.nextInt(3) > 0 ? Workload.TIMED : Workload.UNTIMED, spread());
    }

    AuditedSubmission composition() {
        return of(pick(workload.models(Workload.COMPOSED)), Map.of("method", "compose"));
    }

    /** Returns a job that walks and proofs decide: for its own sake, or since its time is too short for a count. */
    AuditedSubmission toDecide(boolean factory) {
        String model = factory ? pick(workload.models(Workload.FACTORY)) : pickRevision();
        return of(
                model,
                switch (random.nextInt(6)) {
                    case 0 -> Map.of("reuse", false, "time_limit_seconds", random.nextInt(3, 20));
                    case 1, 2 -> Map.of("verdicts_only", true, "reuse", false);
                    default -> Map.of("verdicts_only", true);
                });
    }

    AuditedSubmission smallSearches() {
        return of(pickRevision(), Map.of("reuse", false));
    }

    AuditedSubmission unbounded() {
        return of(Workload.UNBOUNDED, Map.of("reuse", random.nextBoolean()));
    }

    private Map<String, Object> spread() {
        return Map.of("reuse", false, "spread", random.nextInt(2, MOST_SPREAD + 1), "checkpoint_seconds", 1);
    }

    private String pickRevision() {
        return pick(pick(Workload.NIGHTS.stream()
                .map(workload::models)
                .filter(night -> !night.isEmpty())
                .toList()));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private AuditedSubmission of(String model, Map<String, Object> options) {
        return new AuditedSubmission(owner + "-" + count++, owner, model, options);
    }
}
