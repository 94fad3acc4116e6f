package org.reachline.proof.bottom;

import java.util.BitSet;
import java.util.List;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition.Test;

/** The pairs of literals that may hold together in one mode. A literal that may hold at all is paired with itself. Not thread-safe. */
final class Pairs {
    final Literals literals;

    /** Those that may hold at all. */
    final BitSet single = new BitSet();

    private final List<BitSet> partners;
    private long count;

    Pairs(Literals literals) {
        this.literals = literals;
        partners = Net.sets(literals.size());
    }

    /** It rises with each new pair. */
    long count() {
        return count;
    }

    /** Callers do not change the set. */
    BitSet partnersOf(int literal) {
        return partners.get(literal);
    }

    /** Pairs each literal of one set with each of another that does not contradict it. */
    void add(BitSet some, BitSet others) {
        for (int literal = some.nextSetBit(0); literal >= 0; literal = some.nextSetBit(literal + 1)) {
            add(literal, others);
        }
    }

    void add(int literal, BitSet others) {
        BitSet fresh = (BitSet) others.clone();
        fresh.andNot(partners.get(literal));
        for (int other = fresh.nextSetBit(0); other >= 0; other = fresh.nextSetBit(other + 1)) {
            if (!literals.contradict(literal, other)) {
                partners.get(literal).set(other);
                partners.get(other).set(literal);
                if (other == literal) {
                    single.set(literal);
                }
                count++;
            }
        }
    }

    /**
     * Takes a set that has all true literals of some markings, and returns a new one that does so for those of them in which a condition holds. It is
     * empty if there are none.
     */
    BitSet where(TokenCondition condition, BitSet possible) {
        BitSet left = new BitSet();
        switch (condition) {
            case Test test -> {
                if (possible.get(literals.of(test))) {
                    left.or(possible);
                    left.and(partners.get(literals.of(test)));
                }
            }
            case TokenCondition.Junction(boolean needsAll, List<TokenCondition> operands) -> {
                if (needsAll) {
                    left.or(possible);
                    operands.forEach(operand -> left.and(where(operand, left)));
                } else {
                    operands.forEach(operand -> left.or(where(operand, possible)));
                }
            }
        }
        return left;
    }

    /** Whether a condition holds in each marking all of whose true literals are in a set. */
    boolean surelyHolds(TokenCondition condition, BitSet possible) {
        return condition.holdsIf(test -> !possible.get(literals.of(test) ^ 1));
    }

    boolean mayHold(TokenCondition condition, BitSet possible) {
        return condition.holdsIf(test -> possible.get(literals.of(test)));
    }
}
