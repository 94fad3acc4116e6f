package org.reachline.explore.witness;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.LongStream;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.states.symbolic.marking.Fields;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * The transitions that wait for many tokens, and that a search has not yet seen enabled. A goal that lies behind one may
 * look nothing like the markings that lead to it, since the transition takes those tokens away. They are aimed at in turn.
 * One thread uses it at a time.
 */
final class Thresholds {
    /** Is the shortfall of a marking that is of no use to the present aim. */
    static final int USELESS = Integer.MAX_VALUE;

    private static final int MANY_TOKENS = 3;

    private final MarkingCodec codec;
    /** The first is the present aim. */
    private final Deque<Aim> aims = new ArrayDeque<>();

    private boolean reached;

    private record Aim(int configuration, Transition transition) {}

    Thresholds(MarkingCodec codec) {
        this.codec = codec;
        for (int configuration = 0; configuration < codec.nets().size(); configuration++) {
            for (Transition transition :
                    codec.nets().get(configuration).configuration().transitions()) {
                boolean waitsForMany = transition.takes().stream().anyMatch(take -> take.weight() >= MANY_TOKENS)
                        || transition.tests().anyMatch(test -> test.threshold() >= MANY_TOKENS);
                if (waitsForMany && transition.passesIf(Transition.Test::mayEverHold)) {
                    aims.add(new Aim(configuration, transition));
                }
            }
        }
    }

    boolean isEmpty() {
        return aims.isEmpty();
    }

    /** Whether a marking has enabled the present aim. */
    boolean isReached() {
        return reached;
    }

    /** Turns to the next aim. The present one has another turn later, unless it was reached. */
    void turn() {
        Aim present = aims.remove();
        if (!reached) {
            aims.add(present);
        }
        reached = false;
    }

    /** Returns by how many tokens a packed marking fails to enable the present aim. */
    int shortfall(int[] key) {
        Aim aim = aims.peek();
        if (aim == null || aim.configuration() != codec.configurationOf(key, 0)) {
            return USELESS;
        }
        Fields fields = codec.fields(aim.configuration());
        long shortfall = 0;
        for (Transition.Take take : aim.transition().takes()) {
            shortfall += Math.max(0, take.weight() - fields.tokens(key, 0, take.place()));
        }
        for (TokenCondition part : aim.transition().guard()) {
            shortfall += shortfall(part, fields, key);
        }
        reached |= shortfall == 0;
        return (int) Math.min(shortfall, Integer.MAX_VALUE / 2);
    }

    private static long shortfall(TokenCondition condition, Fields fields, int[] key) {
        return switch (condition) {
            case Transition.Test test when test.place() == Transition.Test.NO_PLACE -> test.mayEverHold() ? 0 : USELESS;
            case Transition.Test test -> {
                long lack = (long) test.threshold() - fields.tokens(key, 0, test.place());
                yield Math.max(0, test.atLeast() ? lack : 1 - lack);
            }
            case TokenCondition.Junction junction -> {
                LongStream parts = junction.operands().stream().mapToLong(operand -> shortfall(operand, fields, key));
                yield junction.needsAll() ? parts.sum() : parts.min().orElseThrow();
            }
        };
    }
}
