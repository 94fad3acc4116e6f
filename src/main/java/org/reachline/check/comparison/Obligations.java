package org.reachline.check.comparison;

import static org.reachline.check.comparison.NetDigests.digest;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.comparison.Obligation.Extent;
import org.reachline.check.comparison.Obligation.Kind;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.model.language.text.RequiredEvent;

/**
 * Lists all that decides a model's verdicts besides its plant, which is its nets and switches. The plant is what a revision may
 * edit. All else is an obligation, but for the options of controllers, which {@link ControllerLimits} compares.
 */
final class Obligations {
    private Obligations() {}

    /** The pattern names every part of a model, so that one cannot be added without saying here what it obliges to. */
    static ObligationSet of(CheckedModel whole) {
        CheckedModel side = whole.outline();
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
                    /* idle lines: findings */ var _,
                    /* unread tool data: undecided */ var _) ->
                new ObligationSet(Streams.concat(
                        Stream.ofNullable(whole.isControllerAlone() ? null : unit)
                                .map(length -> setting("unit", length.toString())),
                        Stream.of(
                                setting("firing", firing.name().toLowerCase(Locale.ROOT)),
                                setting("timing", timing.name().toLowerCase(Locale.ROOT)),
                                setting("initial", nets.get(initial).name())),
                        new PropertyObligations(whole).of(properties, outputReadings),
                        nets.stream().flatMap(net -> invariants(net, side)),
                        requiredEvents.stream().map(event -> required(event, side))));
        };
    }

    /** Either value of each can hide a fault: one that needs a path, or the lack of one. */
    private static Obligation setting(String keyword, String value) {
        return new Obligation(
                Kind.SETTING,
                keyword,
                digest(keyword + " " + value),
                Extent.WHOLE,
                Obligation.EVERYWHERE,
                List.of(value),
                null);
    }

    /** Those of a configuration, entered or not: its own, the inherited ones and those of its instances. */
    private static Stream<Obligation> invariants(Configuration net, CheckedModel side) {
        NetDigests digests = side.digests(side.indexOf(net.name()));
        return net.invariants().stream().map(invariant -> {
            Asked asked = Asked.by(invariant.formula());
            return new Obligation(
                    Kind.INVARIANT,
                    invariant.name(),
                    digests.of(asked.formula()),
                    asked.extent(),
                    net.name(),
                    invariant
                            .formula()
                            .places()
                            .distinct()
                            .map(place -> net.places().get(place).name())
                            .toList(),
                    new Finding(Counterexample.Kind.INVARIANT, invariant.name(), null, net.name()));
        });
    }

    /** An invariant's formula. If that bounds a sum, as {@code parts <= 3} does, the number is taken out as its extent. */
    private record Asked(Formula formula, Extent extent) {
        static Asked by(Formula formula) {
            if (!(formula
                    instanceof Formula.Comparison(Formula.Sum left, Formula.Relation relation, Formula.Sum right))) {
                return new Asked(formula, Extent.WHOLE);
            }
            Formula plain = new Formula.Comparison(
                    new Formula.Sum(left.places(), 0), relation, new Formula.Sum(right.places(), 0));
            long bound = right.constant() - left.constant();
            return switch (relation) {
                case LESS, AT_MOST -> new Asked(plain, new Obligation.Bounds(Long.MIN_VALUE, bound));
                case GREATER, AT_LEAST -> new Asked(plain, new Obligation.Bounds(bound, Long.MAX_VALUE));
                case EQUAL, UNEQUAL -> new Asked(formula, Extent.WHOLE);
            };
        }
    }

    /** Which transitions send the event, and which act on it, is a matter of the plant. */
    private static Obligation required(RequiredEvent event, CheckedModel side) {
        Configuration net = side.nets().get(event.configuration());
        return new Obligation(
                Kind.REQUIRED_EVENT,
                event.input(),
                digest(event.input() + " at " + event.receiver()),
                Extent.WHOLE,
                net.name(),
                List.of(event.input()),
                new Finding(Counterexample.Kind.PROPERTY, Allowance.NO_EVENT_LOST.word(), null, net.name()));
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
