package org.reachline.model.task;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collection;
import java.util.List;
import org.reachline.model.Move;

/**
 * The claim that a state that meets the goal is reachable from the declared marking of the configuration {@code entry},
 * with a path to it unless that is left out.
 *
 * <p>Only a path tells which of a task's entries leads to a goal. So a witness that never had one names {@link
 * #UNKNOWN_ENTRY}, and proves its goal only to those who know that <em>all</em> the task's entries are reachable.
 */
public record Witness(Goal goal, int entry, List<Move> moves, Path path) {
    /** The most moves that the traces of one result have between them, or those of one task's findings or exits. */
    public static final int MAX_MOVES = 250_000;

    /**
     * The most transitions that those moves fire. The name of each has at least three characters, so a result has no room
     * for more.
     */
    public static final int MAX_FIRINGS = 5_400_000;

    /** Stands for at least one of the task's entries. It is no configuration's index. */
    public static final int UNKNOWN_ENTRY = -1;

    /** Whether the moves are there, or why not. */
    public enum Path {
        WHOLE,
        /** By itself it exceeds the limit on moves or on firings. */
        TOO_LONG,
        /** It has no room beside shorter ones, and may have without them. */
        CROWDED_OUT,
        /** The search for it ran out of memory or time, so another may find it. */
        NOT_FOUND;

        /** Returns why a path is left out that has no room, and at least so many moves and firings. */
        public static Path lackingRoom(long moves, long firings) {
            return moves > MAX_MOVES || firings > MAX_FIRINGS ? TOO_LONG : CROWDED_OUT;
        }

        public static Path lackingRoom(List<Move> moves) {
            return lackingRoom(moves.size(), Move.firings(moves));
        }
    }

    public Witness {
        checkArgument(path == Path.WHOLE || moves.isEmpty(), "a trace that is left out has no moves");
        checkArgument(path != Path.WHOLE || entry != UNKNOWN_ENTRY, "a path starts at an entry");
    }

    public Witness(Goal goal, int entry, List<Move> moves) {
        this(goal, entry, moves, Path.WHOLE);
    }

    /** Returns the witness of a goal that a search has met, and to which no path is known. */
    public static Witness untraced(Goal goal, Path why) {
        return new Witness(goal, UNKNOWN_ENTRY, List.of(), why);
    }

    public static List<Witness> notYetTraced(Collection<Goal> goals) {
        return goals.stream().map(goal -> untraced(goal, Path.NOT_FOUND)).toList();
    }

    public boolean traceLeftOut() {
        return path != Path.WHOLE;
    }

    /** Returns the same claim without its moves, which are too many to keep. */
    public Witness withoutMoves() {
        return traceLeftOut() ? this : new Witness(goal, entry, List.of(), Path.lackingRoom(moves));
    }

    /** Returns the same witnesses in the same order, as {@link FoundPaths} keeps them. */
    public static List<Witness> withinLimit(List<Witness> witnesses) {
        FoundPaths paths = new FoundPaths();
        witnesses.forEach(paths::add);
        return paths.list();
    }
}
