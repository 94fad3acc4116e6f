package org.reachline.check.job;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;

/**
 * A path from the model's initial state, in the user's names. It shares its start with the trace that it extends, so
 * that the routes through a chain of configurations are held and named once. Immutable.
 *
 * @param length the entries of the whole path; more than any result may hold if some of them are unknown
 * @param characters the length of all the names in them
 */
record Trace(@Nullable Trace start, List<Counterexample.Entry> rest, long length, long characters) {
    static final Trace EMPTY = new Trace(null, List.of(), 0, 0);

    /** Extends a trace that ends at the witness's entry. The switch of an exit witness is taken too. */
    Trace followedBy(Witness witness, Model model) {
        List<Move> moves = new ArrayList<>(witness.moves());
        if (witness.goal().kind() == Goal.Kind.EXIT) {
            moves.add(new Move.Reconfigure(0, witness.goal().index()));
        }
        return witness.traceLeftOut()
                ? new Trace(this, List.of(), length + Witness.MAX_MOVES + 1, characters)
                : followedBy(witness.entry(), moves, model);
    }

    /** Extends a trace that ends in a configuration. */
    Trace followedBy(int configuration, List<Move> moves, Model model) {
        List<Counterexample.Entry> entries = new ArrayList<>();
        long named = 0;
        int current = configuration;
        for (Move move : moves) {
            switch (move) {
                case Move.Fire(long delay, List<Integer> step) -> {
                    List<Transition> transitions =
                            model.configurations().get(current).transitions();
                    String[] names = new String[step.size()];
                    for (int index = 0; index < names.length; index++) {
                        names[index] = transitions.get(step.get(index)).name();
                        named += names[index].length();
                    }
                    Arrays.sort(names);
                    entries.add(new Counterexample.Entry(delay, List.of(names), null));
                }
                case Move.Reconfigure(long delay, int index) -> {
                    Switch change = model.switches().get(index);
                    entries.add(new Counterexample.Entry(delay, null, change.name()));
                    named += change.name().length();
                    current = change.target();
                }
            }
        }
        return new Trace(this, entries, length + entries.size(), characters + named);
    }

    List<Counterexample.Entry> entries() {
        Deque<List<Counterexample.Entry>> pieces = new ArrayDeque<>();
        for (Trace piece = this; piece != null; piece = piece.start) {
            pieces.push(piece.rest);
        }
        List<Counterexample.Entry> entries = new ArrayList<>();
        pieces.forEach(entries::addAll);
        return entries;
    }
}
