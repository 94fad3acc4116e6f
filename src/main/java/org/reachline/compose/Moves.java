package org.reachline.compose;

import org.reachline.model.Move;

/** Changes the moves of a path under construction. */
final class Moves {
    private Moves() {}

    static Move withDelay(Move move, long delay) {
        return switch (move) {
            case Move.Fire fire -> new Move.Fire(delay, fire.transitions());
            case Move.Reconfigure change -> new Move.Reconfigure(delay, change.switchIndex());
        };
    }
}
