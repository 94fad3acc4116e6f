package org.reachline.check.exchange;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Move;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/** A trace that passes through several tasks, with one piece for each visit. Use once. */
final class JoinedTrace {
    private final List<Move> moves = new ArrayList<>();
    private final Map<Object, Integer> visits = new HashMap<>();
    private int entry = Witness.UNKNOWN_ENTRY;
    private int loop = Verdict.Trace.NO_LOOP;
    private Witness.Path path = Witness.Path.WHOLE;

    /** Adds a piece that begins where the last has ended. Returns false if the trace is left out from now on. */
    boolean add(Verdict.Trace piece) {
        if (entry == Witness.UNKNOWN_ENTRY) {
            entry = piece.entry();
        }
        if (piece.loop() != Verdict.Trace.NO_LOOP) {
            loop = moves.size() + piece.loop();
        }
        moves.addAll(piece.moves());
        path = moves.size() > Witness.MAX_MOVES ? Witness.Path.TOO_LONG : piece.path();
        return path == Witness.Path.WHOLE;
    }

    void leaveBy(int exit) {
        moves.add(new Move.Reconfigure(0, exit));
    }

    /** Notes that the trace is at an entry with some aim. If it was so before, that closes its loop, and it returns false. */
    boolean visit(Object entryAndAim) {
        loop = requireNonNullElse(visits.putIfAbsent(entryAndAim, moves.size()), Verdict.Trace.NO_LOOP);
        return loop == Verdict.Trace.NO_LOOP;
    }

    /** Whether its loop has a step, or lets time pass. */
    boolean loopProgresses() {
        return moves.subList(loop, moves.size()).stream()
                .anyMatch(move -> move instanceof Move.Fire || move.delay() > 0);
    }

    Verdict.Trace build() {
        return path == Witness.Path.WHOLE
                ? new Verdict.Trace(entry, List.copyOf(moves), loop, path)
                : Verdict.Trace.leftOut(path);
    }
}
