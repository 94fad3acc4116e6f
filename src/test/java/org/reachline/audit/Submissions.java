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
        Map<String, Object> options = switch (random.nextInt(12)) {
            case 0, 1 -> Map.of("reuse", false);
            case 2 -> spread();
            case 3 -> Map.of("method", "explore", "checkpoint_seconds", 1);
            case 4, 5 -> Map.of("method", "compose");
            case 6 -> Map.of("fail_fast", true);
            default -> Map.of();
        };
        return of(pick("night"), options);
    }

    AuditedSubmission large() {
        return of(pick("large"), random.nextInt(3) == 0 ? Map.of("reuse", false) : spread());
    }

    /** Without a spread, the scheduler resizes the group as other tasks come and go. */
    AuditedSubmission longSearch(String model) {
        return of(
                model,
                random.nextInt(4) == 0
                        ? spread()
                        : Map.of("reuse", false, "checkpoint_seconds", 1 + random.nextInt(3)));
    }

    AuditedSubmission smallSearches() {
        return of(pick("night"), Map.of("reuse", false));
    }

    AuditedSubmission unbounded() {
        return of(Workload.UNBOUNDED, Map.of("reuse", random.nextBoolean()));
    }

    private Map<String, Object> spread() {
        return Map.of("reuse", false, "spread", random.nextInt(2, MOST_SPREAD + 1), "checkpoint_seconds", 1);
    }

    private String pick(String part) {
        List<String> models = workload.models(part);
        return models.get(random.nextInt(models.size()));
    }

    private AuditedSubmission of(String model, Map<String, Object> options) {
        return new AuditedSubmission(owner + "-" + count++, owner, model, options);
    }
}
