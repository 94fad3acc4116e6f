package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Answer;
import org.reachline.check.RunRole;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.Dice;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;

/**
 * Chains of edits to random models of several modes, each composed on the store of those before it. For a long run, or to replay one
 * chain, set {@code -Dreachline.seed=FIRST -Dreachline.seeds=COUNT}.
 */
final class RandomLemmasTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final long SEEDS = Long.getLong("reachline.seeds", 20);
    private static final int REVISIONS_PER_CHAIN = 10;
    private static final String WINDOW = "\\[(\\d+), (\\d+)]";
    private static final String SWITCH = "(?m)^(urgent )?(switch \\w+ : \\w+ -> \\w+)( when .*?)?( keep .*)?$";

    private final MemoryPool memory = new MemoryPool(1 << 30);

    @Test
    void everyRevisionIsAnsweredLikeTheInterpreter() {
        long reused = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .map(this::reusedInChain)
                .sum();

        assertThat(reused).isGreaterThan(SEEDS);
    }

    private long reusedInChain(long seed) {
        Dice dice = new Dice(seed);
        Store store = new MemoryStore();
        List<String> revisions = new ArrayList<>(List.of(firstRevision(seed, dice)));
        long reused = 0;
        String text = revisions.getFirst();
        for (int revision = 0; revision < REVISIONS_PER_CHAIN; revision++) {
            Task task = withClaims(Models.parse(text), seed);
            Optional<Outcome> expected = PlainExplorer.tryExplore(task, RandomModels.STATE_LIMIT);
            if (expected.isPresent()) {
                revisions.add(text);
                reused += reusedBy(task, expected.orElseThrow(), store, "seed " + seed + "\n" + text);
            }
            text = edited(dice.chance(0.6) ? revisions.getLast() : dice.of(revisions), dice);
        }
        return reused;
    }

    private int reusedBy(Task task, Outcome expected, Store store, String description) {
        CanonicalTask canonical = CanonicalTask.of(task);
        try (Planner planner = new Planner(store, memory, 0, 0)) {
            Answer answer = Plans.composing(planner, canonical.bytes(), RunRole.COMPOSITION)
                    .answer()
                    .join();
            Outcome outcome = canonical.restore(answer.outcome());
            Outcomes.assertAgree(task, expected, outcome, description);
            PlainVerdicts.assertRight(task, outcome.verdicts());
            return answer.restored().size();
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(description, failure);
        }
    }

    /** The archive never moves, but its many tokens make each switch that keeps it thick. */
    private static String firstRevision(long seed, Dice dice) {
        String text = LongStream.iterate(100 * seed, next -> next + 1)
                .mapToObj(next -> RandomModels.draft(next).text())
                .filter(draft -> draft.contains("switch ")
                        && Pattern.compile(WINDOW).matcher(draft).find())
                .findFirst()
                .orElseThrow()
                .replace("configuration A {", "configuration A { instance archive : Archive")
                .replaceAll("\\[d, ", "[1, ")
                .replaceAll(", d]", ", 2]");
        text = Pattern.compile(SWITCH).matcher(text).replaceAll(change -> "$2$3" + keep(dice));
        if (dice.chance(0.25)) {
            // Only then do the times have a longer unit than 1.
            text = Pattern.compile("\\[(\\d+), (\\d+|inf)]")
                    .matcher(text)
                    .replaceAll(window -> "[%d, %s]"
                            .formatted(
                                    2 * number(window, 1),
                                    window.group(2).equals("inf") ? "inf" : 2 * number(window, 1)))
                    .replaceAll(" keep .*", " keep archive");
        }
        return text + "module Archive { place filed = 30000 }\n";
    }

    private static String keep(Dice dice) {
        return dice.of(
                "",
                " keep i0",
                " keep i0",
                " keep archive",
                " keep i0, archive",
                " keep all",
                " keep all restarting changed clocks");
    }

    private static String edited(String text, Dice dice) {
        int by = dice.between(1, 2);
        return switch (dice.between(0, 13)) {
            case 0, 1 -> replaceOne(text, dice, WINDOW, window -> "[$1, " + (number(window, 2) + by) + "]");
            case 2 ->
                replaceOne(text, dice, "\\[([1-9]), ", window -> "[" + Math.max(0, number(window, 1) - by) + ", ");
            case 3 -> replaceOne(text, dice, WINDOW, _ -> dice.of("[$1, $1]", "[$2, $2]", "[$1, inf]"));
            case 4 -> replaceOne(text, dice, SWITCH, change -> (change.group(1) == null ? "urgent " : "") + "$2$3$4");
            case 5, 6 -> replaceOne(text, dice, SWITCH, _ -> "$1$2$3" + keep(dice));
            case 7, 8 ->
                replaceOne(text, dice, SWITCH, _ -> "$1$2" + dice.of("", " when i0.q", " when not i0.q") + "$4");
            case 9 -> replaceOne(text, dice, "(instance i1 : M\\d\\(\\d, )\\d", _ -> "$1" + by);
            case 10 -> replaceOne(text, dice, "(?m)^initial \\w", _ -> "initial " + dice.of("A", "B", "C", "D"));
            case 11 -> replaceOne(text, dice, "-> [ABCD]\\b(?!.*keep)", _ -> "-> " + dice.of("A", "B", "C", "D"));
            case 12 ->
                replaceOne(
                                text,
                                dice,
                                "(?m)(?<!->\\n)^ *(transition \\w+ : \\w+(\\[\\d, \\w+])? -> \\w+)$",
                                _ -> "anytime $1")
                        .replaceAll("(?m)^ *(anytime )+", "anytime ");
            default ->
                text.replaceAll("(?m)^(firing|timing) .*", "")
                        + dice.of("", "firing concurrent\n")
                        + dice.of("", "timing earliest\n");
        };
    }

    private static String replaceOne(String text, Dice dice, String regex, Function<MatchResult, String> replacement) {
        Pattern pattern = Pattern.compile(regex);
        List<Integer> starts =
                pattern.matcher(text).results().map(MatchResult::start).toList();
        int chosen = starts.isEmpty() ? -1 : dice.of(starts);
        return pattern.matcher(text).replaceAll(match -> match.start() == chosen ? replacement.apply(match) : "$0");
    }

    private static int number(MatchResult match, int group) {
        return Integer.parseInt(match.group(group));
    }

    /** Each revision has the same claims. Some are waits that begin in one mode and end in all or some others, as a run-out does. */
    private static Task withClaims(Model model, long seed) {
        Dice dice = new Dice(~seed);
        Task task = RandomClaims.task(model, seed);
        int modes = model.configurations().size();
        Stream<Claim> waits = IntStream.range(0, 3 * modes)
                .map(wait -> wait % modes)
                .mapToObj(mode -> new Claim.LeadsTo(
                        inModes(model, index -> index == mode ? marked(dice) : new Formula.Not(Formula.always())),
                        inModes(model, index -> index == mode || dice.chance(0.3) ? marked(dice) : Formula.always()),
                        dice.chance(0.3) ? dice.between(0, 8) : Claim.LeadsTo.NO_LIMIT));
        return task.withClaims(
                Stream.concat(task.claims().stream().skip(9), waits).toList());
    }

    private static StateFormula inModes(Model model, Function<Integer, Formula> formula) {
        return new StateFormula.Marking(
                IntStream.range(0, model.configurations().size())
                        .boxed()
                        .map(formula)
                        .toList());
    }

    private static Formula marked(Dice dice) {
        return new Formula.Comparison(
                new Formula.Sum(List.of(dice.between(1, 2)), 0),
                dice.of(List.of(Formula.Relation.values())),
                new Formula.Sum(List.of(), dice.between(0, 1)));
    }
}
