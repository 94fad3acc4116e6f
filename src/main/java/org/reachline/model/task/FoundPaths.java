package org.reachline.model.task;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The first witness of each of a task's goals, of which the shortest keep their traces. Exits have limits of their own, since
 * a result shows the path to one only if a finding lies behind it. Not thread-safe.
 */
public final class FoundPaths {
    private final Map<Goal, Witness> witnesses = new LinkedHashMap<>();
    private final ShortestTraces<Goal> exits;
    private final ShortestTraces<Goal> findings;

    public FoundPaths() {
        this(Witness.MAX_MOVES);
    }

    public FoundPaths(int mostMoves) {
        exits = new ShortestTraces<>(mostMoves, Witness.MAX_FIRINGS);
        findings = new ShortestTraces<>(mostMoves, Witness.MAX_FIRINGS);
    }

    /** Takes a witness, unless its goal has one. That may cost it or an earlier one its trace. */
    public void add(Witness witness) {
        if (witnesses.putIfAbsent(witness.goal(), witness) == null) {
            rivalsOf(witness.goal().kind())
                    .add(witness.goal(), witness.moves())
                    .forEach(goal -> witnesses.computeIfPresent(goal, (_, longer) -> longer.withoutMoves()));
        }
    }

    /** See {@link ShortestTraces#mostMoves}. */
    public long mostMoves(Goal.Kind kind) {
        return rivalsOf(kind).mostMoves();
    }

    public long mostFirings(Goal.Kind kind) {
        return rivalsOf(kind).mostFirings();
    }

    public boolean has(Goal goal) {
        return witnesses.containsKey(goal);
    }

    /** Returns a goal's witness, or one that says that no path was found. */
    public Witness of(Goal goal) {
        return Optional.ofNullable(witnesses.get(goal)).orElseGet(() -> Witness.untraced(goal, Witness.Path.NOT_FOUND));
    }

    /** Returns the witnesses in the order of their coming. */
    public List<Witness> list() {
        return List.copyOf(witnesses.values());
    }

    private ShortestTraces<Goal> rivalsOf(Goal.Kind kind) {
        return kind == Goal.Kind.EXIT ? exits : findings;
    }
}
