package org.reachline.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.common.primitives.ImmutableIntArray;
import java.util.List;

/** The label of an edge: a wait, then a step or a switch. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface Move {
    long delay();

    /** Returns how many transitions some moves fire between them. */
    static long firings(List<Move> moves) {
        return moves.stream().mapToLong(Move::firings).sum();
    }

    default int firings() {
        return this instanceof Fire fire ? fire.transitions().size() : 0;
    }

    /** Returns the same step or switch after another wait. */
    default Move withDelay(long delay) {
        return switch (this) {
            case Fire fire -> new Fire(delay, fire.transitions());
            case Reconfigure change -> new Reconfigure(delay, change.switchIndex());
        };
    }

    /** Fires a step; its transitions' indexes ascend. */
    @JsonTypeName("Fire")
    record Fire(long delay, List<Integer> transitions) implements Move {
        public Fire {
            // Traces hold millions of these numbers, which would take five times the room if they were boxed.
            transitions = ImmutableIntArray.copyOf(transitions).asList();
        }
    }

    /** Takes the model's switch of this index. */
    @JsonTypeName("Reconfigure")
    record Reconfigure(long delay, int switchIndex) implements Move {}
}
