package org.reachline.testing;

import static org.assertj.core.api.Assertions.fail;

import org.reachline.check.Result;
import org.reachline.check.comparison.RevisionComparer;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;

/** Compares results that a test has at hand. */
public final class Comparisons {
    private Comparisons() {}

    /** Adds the comparison to the result of a revision that needs no further check. */
    public static Result compared(Result result, Result old, Sources sources) {
        return RevisionComparer.add(
                        result, old, sources, CheckOptions.DEFAULT, (_, _) -> fail("a further check"), Runnable::run)
                .join();
    }
}
