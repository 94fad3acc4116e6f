package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.ClockUnit;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Transition;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.Verdict;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.property.TraceCheck;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.warning.Jams;

/**
 * Says in a sentence how a property that a task has judged fails.
 *
 * @param end the last state of the trace, or null if that is left out
 * @param measured whether all waits of a {@code leads to} were measured, so that a verdict without a value tells of an endless one
 */
record FailureMessages(
        Interpreter interpreter,
        Jams jams,
        Property property,
        Verdict verdict,
        @Nullable State end,
        boolean measured) {
    private static final int MOST_CAUSES = 3;

    private enum Response {
        COMES,
        NEED_NOT_COME,
        UNKNOWN
    }

    String message() {
        if (property.name().equals(Allowance.FAIR_PATH_EXISTS.word())) {
            return "the line can reach a state from which 'fair' and 'rare' leave no path%s 'leads to' and 'AF' passes there; see that no rare transition has to fire again and again"
                    .formatted(property.claim().scope().isLocal() ? " without a switch, so every local" : ", so every");
        }
        return switch (property.claim()) {
            case Claim.LeadsTo leads -> of(leads);
            case Claim.Holds holds -> of(holds.formula()) + ignoredSteps(holds.formula());
            default -> throw new IllegalArgumentException("it always holds: " + property.name());
        };
    }

    private String of(Claim.LeadsTo leads) {
        BigInteger value = verdict.value();
        Response response = value == null ? response(leads) : Response.COMES;
        if (response == Response.NEED_NOT_COME) {
            StateFormula awaited =
                    leads.response() instanceof StateFormula.FiresUnless either ? either.steps() : leads.response();
            return "the response need not come at all"
                    + loopOfSwitchesInNoTime().or(() -> advice(awaited)).orElseGet(() -> causes(awaited));
        }
        if (!measured) {
            return "the response can break its limit: it must take "
                    + Joiner.on(" and ")
                            .skipNulls()
                            .join(
                                    leads.least() > 0 ? "at least " + time(leads.least()) : null,
                                    leads.limit() == Claim.LeadsTo.NO_LIMIT ? null : "at most " + time(leads.limit()));
        }
        if (value == null && leads.limit() != Claim.LeadsTo.NO_LIMIT) {
            return response == Response.UNKNOWN
                    ? "the response can take any time, or need not come at all, and the limit is " + time(leads.limit())
                    : "the response comes, but can take any time, and the limit is " + time(leads.limit());
        }
        if (value == null || value.abs().compareTo(BigInteger.valueOf(leads.limit())) <= 0) {
            long least = requireNonNull(verdict.least()).longValueExact();
            return "the response can come after %s%s, and must take at least %s%s"
                    .formatted(
                            time(least),
                            span(least),
                            time(leads.least()),
                            response == Response.UNKNOWN ? "; it may also not come at all" : "");
        }
        return verdict.exactValue() == null
                ? "the response can take %s or more, and the limit is %s"
                        .formatted(
                                ClockUnit.format(
                                        value.abs(), interpreter.model().unit()),
                                time(leads.limit()))
                : "the response can take %s%s, and the limit is %s"
                        .formatted(time(value.longValueExact()), span(value.longValueExact()), time(leads.limit()));
    }

    /** Under fairness a response without a longest time may still be sure to come, and only the trace tells which. */
    private Response response(Claim.LeadsTo leads) {
        boolean early = measured
                ? verdict.least() != null && verdict.least().longValueExact() < leads.least()
                : leads.least() > 0;
        if ((measured && !leads.scope().hasFairness()) || (!early && leads.limit() == Claim.LeadsTo.NO_LIMIT)) {
            return Response.NEED_NOT_COME;
        }
        return end == null
                ? Response.UNKNOWN
                : Interruption.unlessInterrupted(() -> new TraceCheck(interpreter, leads, trace()).showsNoResponse())
                        .map(absent -> absent ? Response.NEED_NOT_COME : Response.COMES)
                        .orElse(Response.UNKNOWN);
    }

    private String of(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Not(StateFormula.ExistsUntil until)
            when isFinally(until) -> neverAgain(until.goal()).orElse("a reachable state breaks it");
            case StateFormula.ExistsUntil until
            when isFinally(until) && property.configuration() == null -> "no reachable state satisfies it";
            default ->
                property.configuration() == null
                        ? "it is false in the initial state"
                        : "it is false in a state in which " + property.configuration() + " is entered";
        };
    }

    private static boolean isFinally(StateFormula.ExistsUntil until) {
        return until.through().equals(StateFormula.truth());
    }

    /** The trace ends with the last wait before the response. */
    private String span(long time) {
        long until = trace().moves().stream().mapToLong(Move::delay).sum();
        return end == null ? "" : ", from time %s to %s of the trace".formatted(time(until - time), time(until));
    }

    private String time(long units) {
        return interpreter.model().time(units);
    }

    /** Takes what no state may satisfy. A local {@code live} also has a part for the urgent switches. */
    private Optional<String> neverAgain(StateFormula broken) {
        StateFormula last = broken instanceof StateFormula.And and && property.configuration() != null
                ? and.operands().getLast()
                : broken;
        if (!(last instanceof StateFormula.Not(StateFormula.ExistsUntil again) && isFinally(again))
                || (broken instanceof StateFormula.And && !(again.goal() instanceof StateFormula.Fires))) {
            return Optional.empty();
        }
        return Optional.of("the line can reach a state from which it never "
                + (again.goal() instanceof StateFormula.Fires ? "fires" : "holds") + " again"
                + (ignoresSwitches() ? " without a switch" : "") + causes(again.goal()));
    }

    private boolean ignoresSwitches() {
        return property.claim().scope().isLocal()
                && interpreter.model().switches().stream()
                        .anyMatch(change -> property.claim().scope().judges(change.source()));
    }

    /** Advises only if the formula awaits one thing, since the trace does not say which part it shows. */
    private String ignoredSteps(StateFormula formula) {
        List<StateFormula> awaited = formula.parts()
                .flatMap(part -> part instanceof StateFormula.AllUntil until ? Stream.of(until.goal()) : Stream.empty())
                .toList();
        return awaited.size() == 1 ? advice(awaited.getFirst()).orElse("") : "";
    }

    /** Names a loop that holds up the timers of a timed line, which few engineers would think of. */
    private Optional<String> loopOfSwitchesInNoTime() {
        if (end == null || trace().loop() == Verdict.Trace.NO_LOOP) {
            return Optional.empty();
        }
        Set<String> switches = new LinkedHashSet<>();
        Set<String> steps = new LinkedHashSet<>();
        Model model = interpreter.model();
        Configuration net = model.configurations().get(end.configuration());
        boolean timed = net.transitions().stream()
                .flatMap(transition -> transition.takes().stream())
                .anyMatch(take -> take.earliest() > 0);
        for (Move move : trace().moves().subList(trace().loop(), trace().moves().size())) {
            if (move.delay() > 0) {
                return Optional.empty();
            }
            switch (move) {
                case Move.Reconfigure(long _, int index) -> {
                    switches.add(model.switches().get(index).name());
                    net = model.configurations().get(model.switches().get(index).target());
                }
                case Move.Fire(long _, List<Integer> fired) ->
                    steps.addAll(Lists.transform(Lists.transform(fired, net.transitions()::get), Transition::name));
            }
        }
        return timed && !switches.isEmpty() && !steps.isEmpty()
                ? Optional.of(
                        ": the line can switch by %s and fire %s for ever while no time passes; make one of these switches wait for a timer"
                                .formatted(String.join(", ", switches), String.join(", ", steps)))
                : Optional.empty();
    }

    private Optional<String> advice(StateFormula awaited) {
        State start = end;
        if (start == null || trace().loop() == Verdict.Trace.NO_LOOP) {
            return Optional.empty();
        }
        List<Move> loop =
                trace().moves().subList(trace().loop(), trace().moves().size());
        return Interruption.unlessInterrupted(() ->
                        new IgnoredSteps(interpreter, awaited, property.configuration() == null).advice(start, loop))
                .flatMap(found -> found)
                .map(advice -> ": " + advice);
    }

    private Verdict.Trace trace() {
        return requireNonNull(verdict.trace());
    }

    private String causes(StateFormula awaited) {
        if (end == null) {
            return "";
        }
        int configuration = end.configuration();
        Set<Integer> places = awaited instanceof StateFormula.Marking marking
                ? marking.formulas().get(configuration).places().collect(Collectors.toSet())
                : Set.of();
        Set<Integer> transitions = awaited instanceof StateFormula.Fires fires
                ? Set.copyOf(fires.transitions().get(configuration))
                : Set.of();
        if (places.isEmpty() && transitions.isEmpty()) {
            return "";
        }
        List<String> waits = jams
                .causes(
                        end,
                        instance -> !Collections.disjoint(places, instance.places())
                                || !Collections.disjoint(transitions, instance.transitions()))
                .stream()
                .flatMap(cause -> cause.reasons().stream()
                        .limit(1)
                        .map(reason -> reason.startsWith(cause.instance() + ".")
                                ? reason
                                : "in " + cause.instance() + ", " + reason))
                .toList();
        return waits.isEmpty()
                ? ""
                : Stream.concat(
                                waits.stream().limit(MOST_CAUSES),
                                waits.size() > MOST_CAUSES
                                        ? Stream.of("and " + (waits.size() - MOST_CAUSES) + " more")
                                        : Stream.empty())
                        .collect(Collectors.joining("; ", ". Likely cause: ", ""));
    }
}
