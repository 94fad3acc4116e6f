package org.reachline.check.comparison;

import static org.reachline.check.comparison.NetDigests.digest;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.HashCode;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.comparison.Obligation.Extent;
import org.reachline.check.comparison.Obligation.Kind;
import org.reachline.model.Claim;
import org.reachline.model.ClockUnit;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.TokenCondition;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.OutputReading;
import org.reachline.semantics.warning.PropertyPlaces;

/** Lists what a model's own properties oblige it to. Use once. */
final class PropertyObligations {
    private final CheckedModel whole;
    private final CheckedModel side;
    /** The transitions of each {@code live} by its title. An outline lacks those of controllers. */
    private final Map<String, StateFormula.Fires> liveSteps = new HashMap<>();

    private final Stream.Builder<Obligation> obligations = Stream.builder();

    /** The bounds of a {@code leads to}. They are compared as real times if both models have a unit. */
    private record Times(long least, long limit, @Nullable ClockUnit unit) implements Extent {
        @Override
        public boolean covers(Extent other) {
            return other instanceof Times old
                    && scaled(least, old).compareTo(old.scaled(old.least, this)) >= 0
                    && (old.limit == Claim.LeadsTo.NO_LIMIT
                            || (limit != Claim.LeadsTo.NO_LIMIT
                                    && scaled(limit, old).compareTo(old.scaled(old.limit, this)) <= 0));
        }

        private BigInteger scaled(long time, Times other) {
            return BigInteger.valueOf(time)
                    .multiply(BigInteger.valueOf(unit == null || other.unit == null ? 1 : unit.micros()));
        }
    }

    /** A top-level {@code live} is content with any configuration, so each must have steps like those of some old one. */
    private record LiveAnywhere(List<LiveSteps> sites) implements Extent {
        @Override
        public boolean covers(Extent other) {
            return other instanceof LiveAnywhere old
                    && sites.stream().allMatch(site -> old.sites.stream().anyMatch(site::covers));
        }
    }

    PropertyObligations(CheckedModel whole) {
        this.whole = whole;
        side = whole.outline();
        whole.parsed
                .properties()
                .forEach(property ->
                        LiveSteps.in(property.claim()).ifPresent(steps -> liveSteps.put(property.title(), steps)));
    }

    Stream<Obligation> of(List<Property> properties, List<OutputReading> outputs) {
        ListMultimap<String, OutputReading> outputsByReader = Multimaps.index(outputs, OutputReading::property);
        for (Property property : properties) {
            if (Allowance.named(property.name()).isPresent()) {
                continue;
            }
            if (property.configuration() == null) {
                addTopLevel(property, outputsByReader.get(property.name()));
            } else {
                addLocal(property, property.configuration());
            }
        }
        return obligations.build();
    }

    /**
     * Its text must stay, and each name in it must go on meaning what it meant in each configuration. A name that meant nothing
     * there may gain a meaning, as when a mode gets a further station.
     */
    private void addTopLevel(Property property, List<OutputReading> outputs) {
        List<Boolean> stepSides = property.claim() instanceof Claim.LeadsTo leads
                ? List.of(
                        leads.trigger() instanceof StateFormula.Fires,
                        leads.endingSteps().isPresent())
                : List.of();
        HashCode text = digest(property.spelling() + stepSides);
        add(Kind.PROPERTY, property, text, boundsOf(property.claim()), Obligation.EVERYWHERE, List.of());
        PropertyPlaces places = new PropertyPlaces(side.model(), property);
        Optional<StateFormula.Fires> live = Optional.ofNullable(liveSteps.get(property.title()));
        List<LiveSteps> sites = new ArrayList<>();
        for (int index = 0; index < side.nets().size(); index++) {
            String where = side.nets().get(index).name();
            Set<String> reads = places.in(index);
            for (String path : reads) {
                add(Kind.PLACE_READ, property, digest(path, text), Extent.WHOLE, where, List.of(path));
            }
            if (live.isPresent() && !live.get().transitions().get(index).isEmpty()) {
                LiveSteps steps = new LiveSteps(whole, index, live.get(), true);
                add(Kind.LIVE_STEPS, property, text, steps, where, steps.names());
                sites.add(steps);
            }
        }
        if (!sites.isEmpty()) {
            add(Kind.LIVE_ANYWHERE, property, text, new LiveAnywhere(sites), Obligation.EVERYWHERE, List.of());
        }
        for (OutputReading output : outputs) {
            NetDigests digests = side.digests(output.configuration());
            TokenCondition value = output.value();
            HashCode meaning = value == null ? digests.ofSteps(output.drivers()) : digests.of(value.formula());
            String where = side.nets().get(output.configuration()).name();
            add(
                    Kind.OUTPUT_READ,
                    property,
                    digest(output.path(), text, meaning),
                    Extent.WHOLE,
                    where,
                    List.of(output.path()));
        }
    }

    private Extent boundsOf(Claim claim) {
        return claim instanceof Claim.LeadsTo leads
                ? new Times(
                        Math.max(leads.least(), 0), leads.limit(), side.model().unit())
                : Extent.WHOLE;
    }

    private void addLocal(Property property, String where) {
        int index = side.indexOf(where);
        Optional<StateFormula.Fires> live = Optional.ofNullable(liveSteps.get(property.title()));
        if (live.isPresent()) {
            LiveSteps steps = new LiveSteps(whole, index, live.get(), false);
            add(Kind.PROPERTY, property, digest(property.spelling()), Extent.WHOLE, where, steps.names());
            add(Kind.LIVE_STEPS, property, digest(property.spelling()), steps, where, steps.names());
            return;
        }
        NetDigests digests = side.digests(index);
        HashCode meaning = switch (property.claim()) {
            case Claim.Holds holds -> digest("holds", digests.of(holds.formula()), digests.of(holds.premise()));
            case Claim.LeadsTo leads -> {
                Property.Excused ends = property.excused();
                HashCode response = ends == null
                        ? digests.of(leads.response())
                        : digest("unless", digests.of(ends.response()), digests.of(ends.excuse()));
                yield digest("leads to", digests.of(leads.trigger()), response);
            }
            case Claim.Count _, Claim.Free _, Claim.Bound _ ->
                throw new IllegalStateException("no text has such a local property: " + property.title());
        };
        add(
                Kind.PROPERTY,
                property,
                meaning,
                boundsOf(property.claim()),
                where,
                new PropertyPlaces(side.model(), property).in(index));
    }

    private void add(
            Kind kind, Property property, HashCode meaning, Extent extent, String where, Collection<String> reads) {
        Finding failure = new Finding(Counterexample.Kind.PROPERTY, property.name(), null, property.configuration());
        obligations.add(new Obligation(kind, property.name(), meaning, extent, where, reads, failure));
    }
}
