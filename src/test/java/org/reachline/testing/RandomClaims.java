package org.reachline.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.ClaimScope.Presence;
import org.reachline.model.Configuration;
import org.reachline.model.Fairness;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Task;

/** Seeded claims of every kind about any model. */
public final class RandomClaims {
    private static final int PLAIN_CLAIMS = 12;

    private final Model model;
    private final Dice dice;

    private RandomClaims(Model model, long seed) {
        this.model = model;
        dice = new Dice(31 * seed + 7);
    }

    /** Returns a small task with claims. Two seeds in three may have anytime transitions and urgent switches. */
    public static Task task(long seed) {
        if (seed % 3 != 0) {
            Model dense = Models.parse(DenseModels.sampleOfWholeLanguage(seed).text());
            if (PlainExplorer.tryExplore(Task.of(dense), RandomModels.STATE_LIMIT)
                    .isPresent()) {
                return task(dense, seed);
            }
        }
        return task(RandomModels.model(seed), seed);
    }

    /** Returns the task of a whole model with a dozen plain claims, and those of six further properties. */
    public static Task task(Model model, long seed) {
        RandomClaims claims = new RandomClaims(model, seed);
        List<Claim> all = new ArrayList<>(
                Stream.generate(claims::claim).limit(PLAIN_CLAIMS).toList());
        for (int count = 0; count < 6; count++) {
            all.addAll(claims.requirement(count % 2 == 0));
        }
        return new Task(model, List.of(model.initial()), false, all);
    }

    /** Returns the same task with only the dozen plain claims. */
    public static Task plainTask(Model model, long seed) {
        Task all = task(model, seed);
        return new Task(model, all.entries(), false, all.claims().subList(0, PLAIN_CLAIMS));
    }

    /** Returns the same task with a few local properties instead. */
    public static Task withLocalClaims(Task task, long seed) {
        RandomClaims claims = new RandomClaims(task.model(), seed);
        return new Task(
                task.model(),
                task.entries(),
                false,
                IntStream.range(0, 6)
                        .boxed()
                        .flatMap(_ -> claims.requirement(true).stream())
                        .toList());
    }

    /** Returns the claims of one property that may have steps, a least time and fairness. */
    private List<Claim> requirement(boolean local) {
        List<Boolean> has =
                model.configurations().stream().map(_ -> dice.chance(0.85)).toList();
        List<StateFormula.Fires> fair = Stream.generate(() -> fires(1))
                .limit(dice.chance(0.5) ? dice.between(1, 5) : 0)
                .toList();
        List<StateFormula.Fires> rare = Stream.generate(() -> fires(1))
                .limit(dice.chance(0.3) ? dice.between(1, 2) : 0)
                .toList();
        Stream<List<Presence>> presences = !local
                ? Stream.of(List.of())
                : IntStream.range(0, has.size())
                        .filter(has::get)
                        .mapToObj(judged -> IntStream.range(0, has.size())
                                .mapToObj(index -> index == judged
                                        ? Presence.JUDGED
                                        : has.get(index) ? Presence.SHARED : Presence.ABSENT)
                                .toList());
        Stream<ClaimScope> scopes = presences.map(presence -> new ClaimScope(presence, Fairness.of(fair, rare)));
        if (dice.chance(0.3)) {
            StateFormula inner = dice.chance(0.5) ? formula(2) : StateFormula.allFinally(formula(0));
            StateFormula formula = dice.chance(0.4) ? StateFormula.allGlobally(inner) : inner;
            return scopes.<Claim>map(scope -> new Claim.Holds(formula, scope)).toList();
        }
        StateFormula trigger = dice.chance(0.6) ? fires() : formula(dice.between(0, 1));
        StateFormula response = dice.chance(0.2) ? trigger : dice.chance(0.5) ? fires() : formula(dice.between(0, 1));
        return scopes.<Claim>map(scope -> new Claim.LeadsTo(
                        trigger,
                        response,
                        trigger instanceof StateFormula.Fires && dice.chance(0.7)
                                ? dice.between(0, 4)
                                : Claim.LeadsTo.NO_LEAST,
                        dice.chance(0.4) ? dice.between(0, 6) : Claim.LeadsTo.NO_LIMIT,
                        scope))
                .toList();
    }

    private Claim claim() {
        return switch (dice.between(0, 9)) {
            case 0 -> new Claim.Holds(StateFormula.allGlobally(StateFormula.existsFinally(fires())));
            case 1, 2, 3 ->
                new Claim.LeadsTo(
                        formula(dice.between(0, 1)),
                        formula(dice.between(0, 1)),
                        dice.chance(0.5) ? dice.between(0, 6) : Claim.LeadsTo.NO_LIMIT);
            case 4, 5 -> new Claim.Count(formula(2));
            case 6 ->
                new Claim.Bound(model.configurations().stream().map(this::sum).toList());
            default -> new Claim.Holds(formula(3));
        };
    }

    private StateFormula formula(int depth) {
        Supplier<StateFormula> operand = () -> formula(dice.between(0, depth - 1));
        return switch (depth == 0 ? dice.between(0, 4) : dice.between(5, 15)) {
            case 0 -> dice.chance(0.3) ? new StateFormula.Deadlock() : fires();
            case 1, 2, 3, 4 -> marking();
            case 5 -> StateFormula.not(operand.get());
            case 6 -> new StateFormula.And(List.of(operand.get(), operand.get()));
            case 7 -> StateFormula.or(List.of(operand.get(), operand.get()));
            case 8 -> new StateFormula.ExistsNext(operand.get());
            case 9 -> StateFormula.allNext(operand.get());
            case 10 -> StateFormula.existsFinally(operand.get());
            case 11 -> StateFormula.allFinally(operand.get());
            case 12 -> StateFormula.existsGlobally(operand.get());
            case 13 -> StateFormula.allGlobally(operand.get());
            case 14 -> new StateFormula.ExistsUntil(operand.get(), operand.get());
            default -> new StateFormula.AllUntil(operand.get(), operand.get());
        };
    }

    private StateFormula marking() {
        return new StateFormula.Marking(model.configurations().stream()
                .<Formula>map(net -> new Formula.Comparison(
                        sum(net),
                        dice.of(List.of(Formula.Relation.values())),
                        new Formula.Sum(List.of(), dice.between(0, 1))))
                .toList());
    }

    private StateFormula fires() {
        return fires(2);
    }

    private StateFormula.Fires fires(int most) {
        return new StateFormula.Fires(model.configurations().stream()
                .map(net -> some(net.transitions().size(), most))
                .toList());
    }

    private Formula.Sum sum(Configuration net) {
        return new Formula.Sum(some(net.places().size(), 2), 0);
    }

    private List<Integer> some(int count, int most) {
        return dice.shuffled(IntStream.range(0, count).boxed().toList()).stream()
                .limit(dice.between(1, most))
                .sorted()
                .toList();
    }
}
