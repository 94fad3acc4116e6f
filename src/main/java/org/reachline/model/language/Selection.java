package org.reachline.model.language;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.InstancePaths;
import org.reachline.model.Invariant;
import org.reachline.model.LeftOut;
import org.reachline.model.Model;
import org.reachline.model.PlacesAndSteps;
import org.reachline.model.Property;
import org.reachline.model.language.diagnostic.Excerpts;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.platform.concurrent.Interruption;

/**
 * Confines a check to the configurations, instances and requirements that a user names. It takes only requirements away. The
 * nets and switches stay, so each verdict that is given is the one that a whole check gives. Use once, on one thread.
 */
final class Selection {
    /** These tell that a property holds for a wrong reason, so they stay with whatever property is selected. */
    private static final Set<Allowance> ABOUT_PROPERTIES = EnumSet.of(
            Allowance.VACUOUS_PROPERTY,
            Allowance.ANSWERS_ITSELF,
            Allowance.ABSENT_PLACE,
            Allowance.FAIR_PATH_EXISTS,
            Allowance.TIME_LOCK_UNDECIDED);

    private final ParsedModel whole;
    private final Model model;
    private final List<String> only;
    private final List<SelectedName> names;
    private final String file;
    private final List<String> configurations;

    /** The names that have selected something, and what a name that has not might have meant. */
    private final Set<SelectedName> used = new HashSet<>();

    private final Set<String> known = new LinkedHashSet<>();

    /** For each requirement, the configurations in which it is judged and those in which it is not. */
    private final SetMultimap<String, String> judged = LinkedHashMultimap.create();

    private final SetMultimap<String, String> skipped = LinkedHashMultimap.create();

    Selection(ParsedModel whole, List<String> only, String file) {
        this.whole = whole;
        this.only = only;
        this.file = file;
        model = whole.model();
        names = only.stream().map(SelectedName::of).toList();
        configurations =
                model.configurations().stream().map(Configuration::name).toList();
    }

    /** Throws {@link ModelException} if a name selects nothing, since that check would pass. */
    ParsedModel confinedModel() {
        List<Configuration> nets = model.configurations().stream()
                .map(net -> net.withInvariants(net.invariants().stream()
                        .map(invariant -> new Invariant(
                                invariant.name(),
                                invariant.formula(),
                                invariant.location(),
                                decide(invariant.name(), net.name(), () -> PlacesAndSteps.of(invariant, net))))
                        .toList()))
                .toList();
        List<RequiredEvent> events =
                whole.requiredEvents().stream().filter(this::isSelected).toList();
        List<Property> properties = properties();
        SetMultimap<Allowance, String> waivers = waivers(events);
        requireEachNameUsed();
        return new ParsedModel(
                new Model(nets, model.switches(), model.rules(), model.initial(), model.unit()),
                whole.openInputs(),
                events,
                whole.unkeptInstances(),
                whole.droppedInvariants(),
                whole.bases(),
                whole.guardHashes(),
                rules(waivers, properties),
                properties,
                whole.outputReadings(),
                whole.assumptions(),
                whole.idleLines(),
                whole.unreadToolData());
    }

    private boolean isSelected(RequiredEvent event) {
        String configuration = configurations.get(event.configuration());
        return note(
                event.input(),
                configuration,
                name -> name.selectsAllOf(configuration)
                        || (name.appliesIn(configuration)
                                && (name.names(event.input())
                                        || name.names(Allowance.NO_EVENT_LOST.word())
                                        || InstancePaths.covers(name.subject(), event.receiver()))));
    }

    /** Without {@code fair_path_exists}, a property could pass because its fairness leaves no path. */
    private List<Property> properties() {
        Map<Boolean, List<Property>> byOwn = whole.properties().stream()
                .collect(Collectors.partitioningBy(
                        property -> Allowance.named(property.name()).isEmpty()));
        Set<Property> kept = Sets.newIdentityHashSet();
        requireNonNull(byOwn.get(true)).stream().filter(this::isSelected).forEach(kept::add);
        boolean assumes =
                kept.stream().anyMatch(property -> property.claim().scope().hasFairness());
        requireNonNull(byOwn.get(false)).stream()
                .filter(property -> isSelected(property) || assumes)
                .forEach(kept::add);
        if (assumes) {
            skipped.removeAll(Allowance.FAIR_PATH_EXISTS.word());
        }
        return whole.properties().stream().filter(kept::contains).toList();
    }

    private boolean isSelected(Property property) {
        String home = property.configuration();
        if (home != null) {
            return decide(
                    property.name(),
                    home,
                    () -> PlacesAndSteps.of(property.claim(), model, configurations.indexOf(home)));
        }
        Supplier<Stream<String>> reads = () -> IntStream.range(0, configurations.size())
                .boxed()
                .flatMap(index -> PlacesAndSteps.of(property.claim(), model, index));
        boolean selected = isChosenBy(name -> name.where() == null
                && (name.names(property.name()) || reads.get().anyMatch(name::holds)));
        known.add(property.name());
        (selected ? judged : skipped).putAll(property.name(), configurations);
        return selected;
    }

    /** Returns where each built-in property and kind of warning is to be waived, beyond the model's own lines. */
    private SetMultimap<Allowance, String> waivers(List<RequiredEvent> events) {
        Set<String> withEvents = events.stream()
                .map(event -> configurations.get(event.configuration()))
                .collect(Collectors.toSet());
        Set<String> withRequirements = Set.copyOf(judged.values());
        SetMultimap<Allowance, String> waivers = LinkedHashMultimap.create();
        for (Allowance what : Sets.difference(EnumSet.allOf(Allowance.class), ABOUT_PROPERTIES)) {
            known.add(what.word());
            for (String configuration : configurations) {
                boolean stays = whole.findingRules().allows(what, configuration)
                        || switch (what) {
                            case NO_EVENT_LOST -> withEvents.contains(configuration);
                            case NEVER_ENTERED ->
                                decide(what.word(), configuration, Stream::of)
                                        || withRequirements.contains(configuration);
                            default -> decide(what.word(), configuration, Stream::of);
                        };
                if (!stays) {
                    waivers.put(what, configuration);
                }
            }
            if (what.isWarning() && !whole.findingRules().denied().contains(what)) {
                skipped.removeAll(what.word());
            }
        }
        return waivers;
    }

    private boolean decide(String requirement, String configuration, Supplier<Stream<String>> reads) {
        return note(
                requirement,
                configuration,
                name -> name.selectsAllOf(configuration)
                        || (name.appliesIn(configuration)
                                && (name.names(requirement) || reads.get().anyMatch(name::holds))));
    }

    private boolean note(String requirement, String configuration, Predicate<SelectedName> selecting) {
        boolean selected = isChosenBy(selecting);
        known.add(requirement);
        (selected ? judged : skipped).put(requirement, configuration);
        return selected;
    }

    private boolean isChosenBy(Predicate<SelectedName> selecting) {
        Interruption.poll();
        List<SelectedName> choosing = names.stream().filter(selecting).toList();
        used.addAll(choosing);
        return !choosing.isEmpty();
    }

    private void requireEachNameUsed() {
        for (int index = 0; index < names.size(); index++) {
            SelectedName name = names.get(index);
            if (!used.contains(name)) {
                known.addAll(configurations);
                known.addAll(InstancePaths.in(model));
                String cause = known.contains(name.subject())
                        ? "selects no requirement" + (name.where() == null ? "" : " in a configuration of that name")
                        : "names no configuration, instance or requirement of the model"
                                + Spelling.suggestion(name.subject(), known);
                throw new ModelException(
                        file,
                        "--only '%s' %s".formatted(Excerpts.of(only.get(index), Limit.NAME_LENGTH.maximum()), cause));
            }
        }
    }

    /** A property is vacuous only if it is so in all configurations, which a check of some of them cannot tell. */
    private Stream<String> unjudgedTriggers(List<Property> kept) {
        Function<Property, List<String>> family = property -> List.of(property.name(), property.family());
        Multiset<List<String>> left = HashMultiset.create(Lists.transform(whole.properties(), family::apply));
        kept.forEach(property -> left.remove(family.apply(property)));
        return kept.stream()
                .filter(property -> property.claim().canBeVacuous()
                        && left.contains(family.apply(property))
                        && !whole.findingRules().allows(Allowance.VACUOUS_PROPERTY))
                .map(property -> FindingRules.triggerOf(property.name()))
                .distinct();
    }

    private FindingRules rules(SetMultimap<Allowance, String> waivers, List<Property> kept) {
        FindingRules own = whole.findingRules();
        ImmutableSetMultimap<Allowance, String> waivedIn = ImmutableSetMultimap.<Allowance, String>builder()
                .putAll(own.waivedIn())
                .putAll(waivers)
                .build();
        Set<Allowance> nowhere = Sets.filter(
                waivers.keySet(),
                what -> what != Allowance.DEADLOCK && waivedIn.get(what).size() == configurations.size());
        Set<String> looked = Set.copyOf(judged.values());
        List<String> requirements = new ArrayList<>();
        skipped.asMap().forEach((requirement, where) -> {
            List<String> listed = where.stream().filter(looked::contains).toList();
            if (judged.containsKey(requirement)) {
                listed.forEach(configuration -> requirements.add(requirement + " in " + configuration));
            } else if (!listed.isEmpty()) {
                requirements.add(requirement);
            }
        });
        unjudgedTriggers(kept).forEach(requirements::add);
        return new FindingRules(
                Sets.immutableEnumSet(Sets.union(own.waived(), nowhere)),
                waivedIn,
                Sets.immutableEnumSet(Sets.difference(own.denied(), nowhere)),
                own.mayNeverFire(),
                new LeftOut(
                        only,
                        configurations.stream()
                                .filter(name -> !looked.contains(name))
                                .toList(),
                        requirements,
                        List.copyOf(waivers.get(Allowance.DEADLOCK))));
    }
}
