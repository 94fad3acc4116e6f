package org.reachline.model.task;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Rules;
import org.reachline.model.Switch;
import org.reachline.model.Transition;

/**
 * The longest unit in which a task can be timed. If every bound is a multiple of it and nothing can happen between its
 * multiples, as with timers given in milliseconds, then dividing all bounds by it changes only the delays.
 */
public record TimeScale(long unit) {
    public static TimeScale of(Model model) {
        long unit = 0;
        for (Configuration configuration : model.configurations()) {
            for (Transition transition : configuration.transitions()) {
                if (transition.anytime() || (model.rules().timing() == Rules.Timing.WINDOWS && mayDally(transition))) {
                    return new TimeScale(1);
                }
                for (Transition.Take take : transition.takes()) {
                    unit = LongMath.gcd(LongMath.gcd(unit, take.earliest()), take.hasDeadline() ? take.latest() : 0);
                }
            }
        }
        return new TimeScale(
                unit <= 1 || model.switches().stream().anyMatch(change -> keepsClock(model, change)) ? 1 : unit);
    }

    /** Returns the task with its bounds in this unit. */
    public Task shrink(Task task) {
        if (unit == 1) {
            return task;
        }
        List<Configuration> configurations = task.model().configurations().stream()
                .map(net -> net.withTransitions(
                        net.transitions().stream().map(this::shrink).toList()))
                .toList();
        return task.withConfigurations(configurations)
                .withClaims(task.claims().stream().map(this::shrink).toList());
    }

    /** Turns a witness of the shrunk task into one of the task. */
    public Witness stretch(Witness witness) {
        return new Witness(witness.goal(), witness.entry(), stretch(witness.moves()), witness.path());
    }

    /** Turns the verdicts of the shrunk task into those of the task, which has these claims. */
    public List<Verdict> stretch(List<Claim> claims, List<Verdict> verdicts) {
        return Streams.zip(
                        claims.stream(),
                        verdicts.stream(),
                        (claim, verdict) -> new Verdict(
                                        verdict.holds(),
                                        claim instanceof Claim.LeadsTo ? stretch(verdict.value()) : verdict.value(),
                                        stretch(verdict.least()),
                                        verdict.vacuous(),
                                        verdict.trace())
                                .mapTrace(entry -> entry, (_, moves) -> stretch(moves)))
                .toList();
    }

    /** Turns a verdict of the task, whose trace has no moves, into one of the shrunk task. */
    public Verdict shrinkUntraced(Claim claim, Verdict verdict) {
        return new Verdict(
                verdict.holds(),
                claim instanceof Claim.LeadsTo ? shrinkTime(verdict.value()) : verdict.value(),
                shrinkTime(verdict.least()),
                verdict.vacuous(),
                verdict.trace());
    }

    private @Nullable BigInteger shrinkTime(@Nullable BigInteger time) {
        return time == null ? null : time.divide(BigInteger.valueOf(unit));
    }

    private @Nullable BigInteger stretch(@Nullable BigInteger time) {
        return time == null ? null : time.multiply(BigInteger.valueOf(unit));
    }

    private List<Move> stretch(List<Move> moves) {
        return moves.stream().map(move -> move.withDelay(move.delay() * unit)).toList();
    }

    private Claim shrink(Claim claim) {
        return claim instanceof Claim.LeadsTo leads
                ? new Claim.LeadsTo(
                        leads.trigger(),
                        leads.response(),
                        leads.least() == Claim.LeadsTo.NO_LEAST ? leads.least() : Math.ceilDiv(leads.least(), unit),
                        leads.limit() == Claim.LeadsTo.NO_LIMIT ? leads.limit() : leads.limit() / unit,
                        leads.scope())
                : claim;
    }

    /** Returns an arc with its bounds in this unit. */
    public Transition.Take shrink(Transition.Take take) {
        return new Transition.Take(
                take.place(),
                take.weight(),
                take.earliest() / unit,
                take.hasDeadline() ? take.latest() / unit : take.latest());
    }

    private Transition shrink(Transition transition) {
        return transition.withTakes(
                transition.takes().stream().map(this::shrink).toList());
    }

    private static boolean mayDally(Transition transition) {
        return transition.spontaneous()
                && transition.takes().stream().anyMatch(Transition.Take::hasDeadline)
                && transition.takes().stream().allMatch(take -> take.earliest() < take.latest());
    }

    /** Such a switch leads to another state at each moment of a wait. */
    private static boolean keepsClock(Model model, Switch change) {
        long[] stops = model.configurations().get(change.source()).clockStops();
        return change.kept().stream().anyMatch(kept -> stops[kept.source()] > 0);
    }
}
