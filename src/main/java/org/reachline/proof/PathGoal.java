package org.reachline.proof;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.ClaimScope;
import org.reachline.model.Move;
import org.reachline.model.StateFormula;
import org.reachline.property.CtlCheck;

/**
 * A formula about paths that some questions need, in one mode each or in several. It collects the modes for which it is proved, and passes
 * each question that has all of its own. Thread-safe.
 */
final class PathGoal {
    final Kind kind;
    /** Means something only if it {@link #hasFormula}. */
    final StateFormula formula;

    final ClaimScope scope;

    private final Board board;
    /** The modes in which each question needs it. */
    private final Map<Question, List<Integer>> needs;
    /** The modes in which only the declared state needs it. Elsewhere all states do. */
    private final BitSet onlyDeclared;

    private final BitSet proved = new BitSet();
    /** The entries from whose declared states the {@link #reachability} holds, or the line moves again. */
    private final BitSet winningEntries = new BitSet();

    enum Kind {
        /** The p of {@code AG p}. */
        ALWAYS,
        /** Any other formula. It must hold where the line begins, or a local one where its mode is entered. */
        AT_FIRST,
        /** Some path fires a transition that falls due. */
        MOVES_AGAIN,
        /** The same, or else the state is a deadlock, or each of its edges leads to a planned one. */
        MOVES_OR_ENDS,
        /** Some step or switch leaves the state. */
        HAS_EDGE,
        /** Some step leaves the state, or an urgent switch. */
        HAS_STEP
    }

    PathGoal(
            Board board,
            Kind kind,
            StateFormula formula,
            ClaimScope scope,
            Map<Question, List<Integer>> needs,
            BitSet onlyDeclared) {
        this.board = board;
        this.kind = kind;
        this.formula = formula;
        this.scope = scope;
        this.needs = needs;
        this.onlyDeclared = onlyDeclared;
    }

    boolean hasFormula() {
        return kind == Kind.ALWAYS || kind == Kind.AT_FIRST;
    }

    boolean takesSwitches() {
        return !scope.isLocal() && kind != Kind.HAS_STEP;
    }

    boolean isPlannedEnd(int mode) {
        return board.questions().isPlannedEnd(mode);
    }

    boolean isRequired() {
        return needs.keySet().stream().anyMatch(board.questions()::isRequired);
    }

    /** Returns the one {@code EF} or {@code E[a U b]} of a formula whose paths may lead into other clusters, if it has just one. */
    StateFormula.@Nullable ExistsUntil reachability() {
        List<StateFormula> all = formula.parts()
                .filter(StateFormula.ExistsUntil.class::isInstance)
                .toList();
        return takesSwitches() && all.size() == 1 ? (StateFormula.ExistsUntil) all.getFirst() : null;
    }

    /** Returns the questions that need it in any of some modes. */
    Stream<Question> questionsAmong(List<Integer> modes) {
        return needs.keySet().stream()
                .filter(question -> !Collections.disjoint(needs.getOrDefault(question, List.of()), modes));
    }

    /** Returns those of some modes in which an open question lacks it. */
    synchronized List<Integer> wantedAmong(List<Integer> modes) {
        BitSet among = new BitSet();
        modes.forEach(among::set);
        BitSet wanted = new BitSet();
        needs.forEach((question, own) -> {
            // Asking the board takes time for each mode of the model, so the questions of other modes are skipped
            // first.
            if (own.stream().anyMatch(among::get) && board.isOpen(question)) {
                own.stream().filter(mode -> !isSettled(mode)).forEach(wanted::set);
            }
        });
        return modes.stream().filter(wanted::get).toList();
    }

    private boolean isSettled(int mode) {
        return proved.get(mode) || board.isNeverEntered(mode);
    }

    /** Whether its question is about the initial state, so that the entries of other clusters matter though none of their modes does. */
    synchronized boolean needsOtherEntries() {
        return reachability() != null && needs.keySet().stream().anyMatch(board::isOpen);
    }

    synchronized void post(BitSet everywhere, BitSet declared, String words) {
        proved.or(everywhere);
        declared.stream().filter(onlyDeclared::get).forEach(proved::set);
        needs.forEach((question, own) -> {
            if (own.stream().allMatch(this::isSettled) && board.isOpen(question)) {
                board.pass(question, new Ruling.Passed(words));
            }
        });
    }

    /** Returns the open questions that fail if the formula is false in any reachable state of a mode. */
    List<Question> refutedBy(int mode) {
        return needs.keySet().stream()
                .filter(question -> kind == Kind.ALWAYS && !CtlCheck.hasPath(formula, false) && board.isOpen(question))
                .filter(question -> needs.getOrDefault(question, List.of()).contains(mode))
                .toList();
    }

    /** Takes moves to a state of a mode in which the formula is false. */
    void fail(int mode, List<Move> moves) {
        refutedBy(mode).forEach(question -> board.fail(question, new Ruling.Failed(Refuter.WORDS, moves)));
    }

    synchronized BitSet winningEntries() {
        return (BitSet) winningEntries.clone();
    }

    synchronized void addWinningEntries(BitSet entries) {
        winningEntries.or(entries);
    }
}
