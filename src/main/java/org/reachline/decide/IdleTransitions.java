package org.reachline.decide;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.model.DeclaredTransition;
import org.reachline.model.language.text.Allowance;

/** What a board knows of the transitions that may get the warning {@code never_fires}. Thread-safe. */
public final class IdleTransitions {
    private final Board board;
    private final List<List<DeclaredTransition>> declared;

    public IdleTransitions(Board board) {
        this.board = board;
        declared = board.questions().model().configurations().stream()
                .map(DeclaredTransition::in)
                .toList();
    }

    /** Returns a transition's indexes in each configuration. */
    public List<List<Integer>> indexesOf(DeclaredTransition transition) {
        return declared.stream()
                .map(own -> own.contains(transition) ? List.of(own.indexOf(transition)) : List.<Integer>of())
                .toList();
    }

    /**
     * Returns those that may or may not get it. A transition is warned of only if it rests in all configurations, so one firing settles it. It must
     * also be in one that does not allow the warning.
     */
    public List<DeclaredTransition> inDoubt() {
        ModelQuestions questions = board.questions();
        Set<DeclaredTransition> fired = new HashSet<>();
        Set<DeclaredTransition> judged = new HashSet<>();
        Set<DeclaredTransition> mayFire = new LinkedHashSet<>();
        for (int index = 0; index < declared.size(); index++) {
            List<DeclaredTransition> own = declared.get(index);
            board.fired(index).stream().forEach(one -> fired.add(own.get(one)));
            if (!board.isNeverEntered(index)) {
                if (!questions.allows(Allowance.NEVER_FIRES, index)) {
                    judged.addAll(own);
                }
                BitSet never = board.neverFiring(index);
                IntStream.range(0, own.size()).filter(one -> !never.get(one)).forEach(one -> mayFire.add(own.get(one)));
            }
        }
        return mayFire.stream()
                .filter(transition -> judged.contains(transition) && !fired.contains(transition))
                .filter(transition -> !questions.parsed().findingRules().allowsNeverFiring(transition))
                .toList();
    }

    /** Whether the model denies that warning, and some transition is in doubt. */
    public static boolean areRequired(Board board) {
        return board.questions().denies(Allowance.NEVER_FIRES)
                && !new IdleTransitions(board).inDoubt().isEmpty();
    }
}
