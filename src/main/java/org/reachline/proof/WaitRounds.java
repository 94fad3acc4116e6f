package org.reachline.proof;

import com.google.common.base.Suppliers;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.reachline.decide.Board;
import org.reachline.decide.Question;

/**
 * Takes the open {@code leads to} properties through one pass of the ladder. In the later passes each gets an allowance, and goes on with a larger
 * one only once all others have had theirs. So a hopeless one holds up another for only a few times what that needs. One thread uses it.
 */
final class WaitRounds {
    private static final int FIRST_SEARCHES = 2;
    private static final int GROWTH = 4;

    private final Board board;
    private final TimeProofs time;
    private final Effort effort;
    private final List<Turn> left = new ArrayList<>();
    private long allowance;

    private static final class Turn {
        final ModeCluster cluster;
        final WaitFamily family;
        volatile boolean isPutOff = true;

        Turn(ModeCluster cluster, WaitFamily family) {
            this.cluster = cluster;
            this.family = family;
        }
    }

    WaitRounds(Board board, List<ModeCluster> clusters, TimeProofs time, Effort effort) {
        this.board = board;
        this.time = time;
        this.effort = effort;
        allowance = effort.hasLemmas() ? FIRST_SEARCHES * effort.sliceWork : Long.MAX_VALUE;
        Supplier<ModeCluster> union = Suppliers.memoize(() -> ModeCluster.unionOf(clusters));
        for (WaitFamily family : WaitFamily.allOpen(board)) {
            (family.isLocal() ? clusters : List.of(union.get()))
                    .forEach(cluster -> left.add(new Turn(cluster, family)));
        }
    }

    /** Does the rounds whose allowance is too small for a search of the whole line, and adds the next one to the work. */
    void begin(PassWork work) {
        while (allowance < effort.lineWork && addRound(work)) {
            work.doAll();
        }
        var _ = addRound(work);
    }

    /** Does the other rounds, once the work that was added has been done. */
    void end(PassWork work) {
        while (addRound(work)) {
            work.doAll();
        }
    }

    /** Returns false if none is needed. */
    private boolean addRound(PassWork work) {
        left.removeIf(turn -> !turn.isPutOff);
        long own = allowance;
        allowance = LongMath.saturatedMultiply(allowance, GROWTH);
        for (Turn turn : left) {
            turn.isPutOff = false;
            List<Question> questions = turn.family.properties().stream()
                    .filter(index -> turn.cluster.modes.stream()
                            .anyMatch(board.questions().claim(index).scope()::judges))
                    .<Question>map(Question.PropertyHolds::new)
                    .toList();
            work.add(() -> turn.isPutOff = questions.stream().anyMatch(board::isOpen)
                    && !new Errand(board, questions, effort, own)
                            .run(() -> new WaitProof(board, turn.cluster, turn.family).prove(effort, time)));
        }
        return !left.isEmpty();
    }
}
