package org.reachline.states.encoding.structure;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A growing set of places, which finds by Gaussian elimination those others whose tokens follow from theirs. Past a
 * limit of work it finds no more. One thread uses it at a time.
 */
public final class Basis {
    private static final long MAX_WORK = 20_000_000;

    private final Flow flow;
    private final List<SparseVector> rows;
    private final Map<Integer, SparseVector> rowsByPivot = new HashMap<>();
    private long work;

    /** A place's tokens: the constant plus a multiple of the tokens of each source. */
    public record Equation(long constant, int[] sources, long[] factors) {
        public long tokens(int[] marking) {
            long tokens = constant;
            for (int index = 0; index < sources.length; index++) {
                tokens += factors[index] * marking[sources[index]];
            }
            return tokens;
        }
    }

    Basis(Flow flow) {
        this.flow = flow;
        rows = flow.rows();
    }

    public void add(int place) {
        reduce(place).filter(row -> !isInvariant(row)).ifPresent(row -> rowsByPivot.put(row.indexes()[0], row));
    }

    /** Returns how the tokens of a place outside the set follow from those inside, if by whole factors. */
    public Optional<Equation> express(int place) {
        int firstWeight = flow.transitions().size();
        return reduce(place)
                .filter(row -> isInvariant(row) && row.get(firstWeight + place) == 1)
                .map(row -> {
                    int[] sources = Arrays.stream(row.indexes())
                            .map(index -> index - firstWeight)
                            .filter(source -> source != place)
                            .toArray();
                    long[] factors = Arrays.stream(sources)
                            .mapToLong(source -> -row.get(firstWeight + source))
                            .toArray();
                    long constant = flow.declared()[place];
                    for (int index = 0; index < sources.length; index++) {
                        constant -= factors[index] * flow.declared()[sources[index]];
                    }
                    return new Equation(constant, sources, factors);
                });
    }

    private boolean isInvariant(SparseVector row) {
        return row.indexes()[0] >= flow.transitions().size();
    }

    private Optional<SparseVector> reduce(int place) {
        Optional<SparseVector> row = Optional.of(rows.get(place));
        while (row.isPresent()) {
            int pivot = row.get().indexes()[0];
            SparseVector known = rowsByPivot.get(pivot);
            if (known == null) {
                break;
            }
            work += known.size() + row.get().size();
            row = work < MAX_WORK ? row.get().cancel(pivot, known) : Optional.empty();
        }
        return row;
    }
}
