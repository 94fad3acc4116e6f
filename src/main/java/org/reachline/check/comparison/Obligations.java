package org.reachline.check.comparison;

import static org.reachline.check.comparison.NetDigests.digest;

import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.comparison.Obligation.Extent;
import org.reachline.check.comparison.Obligation.Kind;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.model.language.text.RequiredEvent;

/**
 * Lists all that decides a model's verdicts besides its plant, which is its nets and switches. The plant is what a revision may
 * edit. All else is an obligation.
 */
final class Obligations {
    private static final List<Allowance> AGAINST_JAMS = List.of(Allowance.DEADLOCK, Allowance.NO_STANDSTILL);

    private Obligations() {}

    /** The pattern names every part of a model, so that one cannot be added without saying here what it obliges to. */
    static ObligationSet of(CheckedModel side) {
        return switch (side.parsed) {
            case ParsedModel(
                    Model(
                            var nets, /* switches: the plant */
                            var _,
                            Rules(var firing, var timing),
                            int initial,
                            var unit),
                    /* open inputs: the plant */ var _,
                    var requiredEvents,
                    /* unkept instances: the plant */ var _,
                    /* dropped invariants: findings */ var _,
                    /* bases: see InheritanceGaps */ var _,
                    /* guard hashes: the plant */ var _,
                    /* finding rules: see builtIn */ var _,
                    var properties,
                    var outputReadings,
                    /* assumptions: see NewAssumptions */ var _,
                    /* unread tool data: undecided */ var _) ->
                new ObligationSet(Streams.concat(
                        // Bounds are compared as numbers of units.
                        Stream.ofNullable(unit).map(length -> setting("unit", length.toString())),
                        Stream.of(
                                setting("firing", firing.name().toLowerCase(Locale.ROOT)),
                                setting("timing", timing.name().toLowerCase(Locale.ROOT)),
                                setting("initial", nets.get(initial).name())),
                        new PropertyObligations(side).of(properties, outputReadings),
                        nets.stream()
                                .flatMap(net -> invariants(net, side))
                                .flatMap(one -> watched(one, one.reads(), Kind.INVARIANT_WATCH, side)),
                        requiredEvents.stream().flatMap(event -> required(event, side))));
        };
    }

    private static Stream<Obligation> watched(
            Obligation claim, Collection<String> paths, Kind kind, CheckedModel side) {
        return Stream.concat(Stream.of(claim), Escapes.fromWatch(side, claim, paths, kind, _ -> true, false));
    }

    /** Either value of each can hide a fault: one that needs a path, or the lack of one. */
    private static Obligation setting(String keyword, String value) {
        String line = "the setting '" + keyword + " " + value + "'";
        return new Obligation(Kind.SETTING, line, digest(line), Obligation.EVERYWHERE);
    }

    /** Those of a configuration, entered or not: its own, the inherited ones and those of its instances. */
    private static Stream<Obligation> invariants(Configuration net, CheckedModel side) {
        return net.invariants().stream()
                .map(invariant -> new Obligation(
                        Kind.INVARIANT,
                        invariant.name(),
                        side.digests(side.indexOf(net.name())).of(invariant.formula()),
                        Extent.WHOLE,
                        net.name(),
                        invariant
                                .formula()
                                .places()
                                .distinct()
                                .map(place -> net.places().get(place).name())
                                .toList(),
                        new Finding(Counterexample.Kind.INVARIANT, invariant.name(), null, net.name())));
    }

    /** Which transitions send the event, and which act on it, is a matter of the plant. */
    private static Stream<Obligation> required(RequiredEvent event, CheckedModel side) {
        Configuration net = side.nets().get(event.configuration());
        Obligation claim = new Obligation(
                Kind.REQUIRED_EVENT,
                event.input(),
                digest(event.input() + " at " + event.receiver()),
                Extent.WHOLE,
                net.name(),
                List.of(event.input()),
                new Finding(Counterexample.Kind.PROPERTY, Allowance.NO_EVENT_LOST.word(), null, net.name()));
        Stream<String> senders = event.drivers().stream()
                .map(driver -> net.transitions().get(driver).name());
        return watched(claim, Stream.concat(claim.reads().stream(), senders).toList(), Kind.EVENT_WATCH, side);
    }

    /**
     * Returns what the built-in rules against jams ask of a configuration's urgent switches. One jam can be a deadlock here and a standstill
     * there. Where no step follows a switch, its guard says what a planned end is.
     */
    static Stream<Obligation> jamWatches(CheckedModel side, String net) {
        FindingRules rules = side.parsed.findingRules();
        List<Allowance> binding =
                AGAINST_JAMS.stream().filter(what -> !rules.allows(what, net)).toList();
        IntPredicate passesJams = index -> {
            String other = side.nets().get(index).name();
            return binding.stream().anyMatch(what -> rules.allows(what, other)) && side.mayMove(other);
        };
        return AGAINST_JAMS.stream()
                .map(what ->
                        Escapes.toAllowance(side, rule(what, net), binding.contains(what) ? passesJams : _ -> false));
    }

    /** Returns the demand that time does not lock in a configuration once its switches may wait. */
    static Obligation timeLockWatch(String net) {
        return rule(Allowance.NO_TIME_LOCK, net);
    }

    private static Obligation rule(Allowance what, String net) {
        boolean isDeadlock = what == Allowance.DEADLOCK;
        return new Obligation(
                Kind.URGENCY,
                isDeadlock ? "the ban on deadlocks" : what.word(),
                digest(what.word()),
                Extent.WHOLE,
                net,
                List.of(),
                new Finding(
                        isDeadlock ? Counterexample.Kind.DEADLOCK : Counterexample.Kind.PROPERTY,
                        what.word(),
                        null,
                        net));
    }

    /** Returns what some rules demand of a configuration, which their model need not have. */
    static Stream<Obligation> builtIn(FindingRules rules, String net) {
        return Stream.concat(
                rules.denied().stream().map(what -> new Obligation(Kind.DENIED, what.word(), digest(what.word()), net)),
                Stream.of(Allowance.values())
                        .filter(what -> !rules.allows(what, net))
                        .map(what -> new Obligation(Kind.NOT_ALLOWED, what.word(), digest(what.word()), net)));
    }
}
