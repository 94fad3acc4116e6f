package org.reachline.property;

/**
 * Lets a claim that proves slow give way to those that wait. Most of a claim's searches are fixed by its formula. The loops whose
 * length depends on the states pay here for each round, at a point where the claim can be dropped and later begun again.
 */
public final class ClaimTurn {
    /** Few claims need so many rounds, so few are begun twice. */
    static final long FIRST_ROUNDS = 64;

    private static final int UNITS_PER_ROUND = 128;
    private static final ScopedValue<ClaimTurn> PRESENT = ScopedValue.newInstance();

    private final long rounds;
    private long units;

    /** Unwinds a claim whose turn is over. */
    private static final class Over extends RuntimeException {
        Over() {
            super(null, null, false, false);
        }
    }

    private ClaimTurn(long rounds) {
        this.rounds = rounds;
    }

    /** Returns whether some judging has ended within so many rounds. */
    static boolean suffices(long rounds, Runnable judging) {
        try {
            ScopedValue.where(PRESENT, new ClaimTurn(rounds)).run(judging);
            return true;
        } catch (Over _) {
            return false;
        }
    }

    /** Pays for one round of a fixed point, which takes some searches. */
    static void payForRound() {
        pay(UNITS_PER_ROUND, () -> {});
    }

    /** Pays for following some waits through one unit of time. If that ends the turn, their sets are released first. */
    public static void payForUnitOfTime(Runnable release) {
        pay(1, release);
    }

    private static void pay(int cost, Runnable release) {
        if (PRESENT.isBound()) {
            ClaimTurn turn = PRESENT.get();
            turn.units += cost;
            if (Math.ceilDiv(turn.units, UNITS_PER_ROUND) > turn.rounds) {
                release.run();
                throw new Over();
            }
        }
    }
}
