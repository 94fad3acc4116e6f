package org.reachline.proof;

import java.util.BitSet;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.proof.line.StationLine;
import org.reachline.semantics.warning.Phrases;

/**
 * The searches that a thread makes for some questions, with those for their lemmas. It tells the board what keeps the questions from a proof, and
 * can end once it has used up an allowance. Use once, on one thread.
 */
final class Errand {
    private static final ScopedValue<Errand> CURRENT = ScopedValue.newInstance();

    /** A later pass tells more than an earlier one. Within a pass, a refusal tells most, then the smallest proof that is too large, and then the largest that has ended. */
    private static final long WEIGHT_OF_REFUSAL = 1L << 33;

    private static final long WEIGHT_OF_EXCESS = 1L << 32;
    private static final long WEIGHT_OF_PASS = 1L << 34;

    private final Board board;
    private final Collection<Question> questions;
    private final Effort effort;

    /** In moves. Answers that are kept or stored cost nothing. */
    private final long allowance;

    private long spent;
    private long weight;
    private @Nullable Supplier<String> obstacle;

    /** Unwinds the work, so that nothing remembers a search as too large that was only put off. */
    private static final class PutOff extends RuntimeException {
        private static final long serialVersionUID = 1;

        PutOff() {
            super(null, null, false, false);
        }
    }

    Errand(Board board, Collection<Question> questions, Effort effort) {
        this(board, questions, effort, Long.MAX_VALUE);
    }

    Errand(Board board, Collection<Question> questions, Effort effort, long allowance) {
        this.board = board;
        this.questions = questions;
        this.effort = effort;
        this.allowance = allowance;
    }

    static Optional<Errand> current() {
        return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
    }

    /** Returns false if the rest of the work was put off. It is then to be done again with a larger allowance. */
    boolean run(Runnable work) {
        try {
            ScopedValue.where(CURRENT, this).run(work);
            return true;
        } catch (PutOff _) {
            return false;
        } finally {
            if (obstacle != null) {
                int passes = EnumSet.range(Effort.SLICES, effort).size();
                board.noteObstacle(questions, obstacle.get(), passes * WEIGHT_OF_PASS + weight);
            }
        }
    }

    /** Ends the work if a search on a rung is more than its allowance covers. */
    void putOffIfDear(Rung rung) {
        if (spent >= allowance || rung.mostWork() > allowance) {
            throw new PutOff();
        }
    }

    void spend(long moves) {
        spent += moves;
    }

    void noteInstantLoop(int station, StationLine line) {
        note(
                WEIGHT_OF_REFUSAL,
                () -> "no proof can be tried, since %s may loop in no time"
                        .formatted(namesOf(StationGraph.only(station), line)));
    }

    void noteInstantSwitches() {
        note(WEIGHT_OF_REFUSAL, () -> "no proof can be tried, since switches may follow each other in no time");
    }

    /** A search that is too large with many zones may still end with hulls. */
    void noteSearch(ModeCluster cluster, Rung rung, boolean hasEnded) {
        int size = rung.stations().cardinality();
        if (hasEnded) {
            note(size, () -> proofOn(cluster, rung) + " does not show it");
        } else if (rung.mostZones() == 1 || !cluster.graph.timed) {
            note(WEIGHT_OF_EXCESS - size, () -> proofOn(cluster, rung) + " is too large");
        }
    }

    private void note(long ownWeight, Supplier<String> words) {
        if (ownWeight > weight) {
            weight = ownWeight;
            obstacle = words;
        }
    }

    private static String proofOn(ModeCluster cluster, Rung rung) {
        return "the proof on "
                + (cluster.isWholeLine(rung) || rung.stations().isEmpty()
                        ? "the whole line"
                        : namesOf(rung.stations(), cluster.line));
    }

    private static String namesOf(BitSet stations, StationLine line) {
        return Phrases.list(
                stations.stream()
                        .boxed()
                        .flatMap(station -> line.stations().get(station).instances().stream())
                        .toList(),
                "and");
    }
}
