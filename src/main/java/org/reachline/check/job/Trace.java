package org.reachline.check.job;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.decide.Ruling;
import org.reachline.model.Model;
import org.reachline.model.Move;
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

    static Trace of(Ruling.Failed failure, Model model) {
        return failure.traceLeftOut()
                ? new Trace(null, List.of(), Witness.MAX_MOVES + 1L, 0)
                : EMPTY.followedBy(model.initial(), failure.moves(), model);
    }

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
            Counterexample.Entry entry = Counterexample.Entry.of(model, current, move);
            entries.add(entry);
            for (String name : entry.names()) {
                named += name.length();
            }
            if (move instanceof Move.Reconfigure change) {
                current = model.switches().get(change.switchIndex()).target();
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
