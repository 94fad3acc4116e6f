package org.reachline.check.job;

import java.util.function.LongConsumer;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.platform.memory.JobBudget;

/** Estimates the heap that a model takes while it is checked. With loops and modes, the size of its files says little of that. */
public final class ModelWeight {
    /** For a place, a transition, an instance, an invariant or a property, in all the copies that a check makes. */
    private static final long BYTES_PER_NAME = 1_000;

    /** For all that the reader counts, such as an arc, a signal or a term. */
    private static final long BYTES_PER_ELEMENT = 150;

    private ModelWeight() {}

    /** Reads a model under its job's {@link JobBudget}, and tells {@code scale} its bytes. */
    public static ParsedModel read(Sources sources, LongConsumer scale) {
        long spentBefore = JobBudget.spentSoFar();
        ParsedModel parsed = ModelReader.parse(sources);
        long names = parsed.properties().size()
                + parsed.model().configurations().stream()
                        .mapToLong(one -> (long) one.places().size()
                                + one.transitions().size()
                                + one.instances().size()
                                + one.invariants().size())
                        .sum();
        long elements = JobBudget.spentSoFar() - spentBefore;
        scale.accept(sources.storedBytes() + names * BYTES_PER_NAME + elements * BYTES_PER_ELEMENT);
        return parsed;
    }
}
