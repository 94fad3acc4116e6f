package org.reachline.check.exchange;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;

/**
 * Judges one claim about a model's whole graph from the answers of its tasks, and says what they must still be asked. It runs nothing
 * itself. Not thread-safe.
 */
public final class ClaimExchange {
    /** The formulas of the tasks may be so many times twice as long as the claim's. */
    private static final int MOST_DOUBLINGS = 4;

    /** Answers that pass from task to task take a round for each. Past this many, one search of the whole graph is quicker. */
    private static final int MOST_ROUNDS = 128;

    /** So it is once the tasks have been searched this often for each entry, with other times behind their exits. */
    private static final int MOST_SEARCHES_PER_ENTRY = 4;

    private final Model model;
    private final Claim claim;
    private final EntryTruths beforehand;
    private final List<TaskQuestion> firstQuestions;
    private final boolean foldable;
    private int rounds;
    private long searchesWithSinks;

    /**
     * How far the answers so far go.
     *
     * @param verdict may be undecided, or lack its trace. That begins at some entry.
     * @param open what to ask next. If it is empty, the verdict is final.
     */
    public record Standing(Verdict verdict, Set<TaskQuestion> open) {}

    /** Takes a claim that it {@link #canJudge}, and the regions that may be entered. */
    public ClaimExchange(Model model, Claim claim, List<TaskRegion> possible) {
        this.model = model;
        this.claim = claim;
        beforehand = new EntryTruths(new Inquiry(model, possible, Map.of()), claim.scope(), null);
        Stream<StateFormula> formulas = claim instanceof Claim.LeadsTo leads
                ? Stream.of(leads.trigger(), leads.response())
                : Stream.of(((Claim.Holds) claim).formula());
        foldable = formulas.allMatch(formula -> EntryTruths.doublings(formula) <= MOST_DOUBLINGS);
        if (foldable) {
            var _ = judge(beforehand);
        }
        firstQuestions = List.copyOf(beforehand.inquiry.open());
    }

    public static boolean canJudge(Claim claim) {
        return !claim.scope().isLocal()
                && (claim instanceof Claim.Holds
                        || (claim instanceof Claim.LeadsTo leads
                                && !(leads.response() instanceof StateFormula.FiresUnless)));
    }

    /** Returns what will be asked if all goes well. A task answers these while it has its graph in memory. */
    public List<TaskQuestion> firstQuestions() {
        return firstQuestions;
    }

    /** Takes the regions that are entered, nearest first, and the answers so far. */
    public Standing judge(List<TaskRegion> entered, Map<TaskQuestion, Verdict> known) {
        long entries =
                entered.stream().mapToLong(region -> region.entries().size()).sum();
        if (foldable && rounds++ < MOST_ROUNDS) {
            Inquiry inquiry = new Inquiry(model, entered, known);
            Verdict verdict = judge(new EntryTruths(inquiry, claim.scope(), beforehand));
            searchesWithSinks += inquiry.open().stream()
                    .filter(question -> !question.setting().sinks().isEmpty())
                    .count();
            if (!inquiry.needsWholeGraph() && searchesWithSinks <= MOST_SEARCHES_PER_ENTRY * entries) {
                return new Standing(verdict, inquiry.open());
            }
        }
        TaskQuestion whole = new TaskQuestion(QuestionSetting.of(TaskRegion.of(model)), claim);
        return new Standing(
                known.getOrDefault(whole, Verdict.UNDECIDED), known.containsKey(whole) ? Set.of() : Set.of(whole));
    }

    private Verdict judge(EntryTruths truths) {
        return claim instanceof Claim.LeadsTo leads
                ? new ResponseExchange(leads, truths).judge()
                : new FormulaExchange(truths).judge((Claim.Holds) claim);
    }
}
