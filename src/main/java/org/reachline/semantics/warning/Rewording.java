package org.reachline.semantics.warning;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Configuration;
import org.reachline.model.Location;
import org.reachline.model.Property;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.IdleLine;
import org.reachline.model.language.text.OpenInput;
import org.reachline.model.language.text.UnkeptInstance;
import org.reachline.semantics.warning.Warning.Subject;

/** Words a model's warning anew for some of its subjects, so that its message and line are theirs. Thread-safe. */
public final class Rewording {
    private final Map<String, Configuration> nets;
    private final Supplier<Map<Subject, OpenInput>> openInputs;
    private final Supplier<SetMultimap<String, Location>> declarations;

    private final ParsedModel parsed;
    private final Supplier<Map<Subject, UnkeptInstance>> unkept;
    private final Supplier<AbsentPlaces> absentPlaces;
    private final ListMultimap<String, Property> properties;

    public Rewording(ParsedModel parsed) {
        this.parsed = parsed;
        unkept = Suppliers.memoize(() ->
                Maps.uniqueIndex(parsed.unkeptInstances(), instance -> KeepWarnings.subject(parsed.model(), instance)));
        absentPlaces = Suppliers.memoize(() -> new AbsentPlaces(parsed.model()));
        properties = Multimaps.index(parsed.properties(), Property::name);
        List<Configuration> all = parsed.model().configurations();
        nets = Maps.uniqueIndex(all, Configuration::name);
        openInputs = Suppliers.memoize(() -> Maps.uniqueIndex(
                parsed.openInputs(),
                input ->
                        new Subject(input.path(), all.get(input.configuration()).name())));
        declarations = Suppliers.memoize(() -> {
            SetMultimap<String, Location> byPath = LinkedHashMultimap.create();
            all.forEach(net -> net.transitions().forEach(each -> byPath.put(each.name(), each.location())));
            return byPath;
        });
    }

    /** Returns warnings that have just these of a warning's subjects: none if there is none. */
    public List<Warning> about(Warning warning, List<Subject> subjects) {
        if (subjects.size() == warning.subjects().size() && !Warnings.isCapped(warning)) {
            return subjects.isEmpty() ? List.of() : List.of(warning);
        }
        List<Subject> named = subjects.stream().filter(this::isNamed).toList();
        Stream<Warning> unnamed = subjects.stream()
                .filter(subject -> !isNamed(subject))
                .map(rest -> new Warning(
                        warning.kind(),
                        warning.location(),
                        "there are too many warnings like this to name: " + rest.name(),
                        List.of(rest)));
        return Warnings.capped(
                        Stream.concat(aboutNamed(warning, named), unnamed).toList())
                .toList();
    }

    /** The last subject of very many only counts the others. */
    private boolean isNamed(Subject subject) {
        return subject.configuration() != null
                || properties.containsKey(subject.name())
                || declarations.get().containsKey(subject.name())
                || idleLines(subject).findAny().isPresent();
    }

    private Stream<IdleLine> idleLines(Subject subject) {
        return parsed.idleLines().stream().filter(line -> line.name().equals(subject.name()));
    }

    private Stream<Warning> aboutNamed(Warning warning, List<Subject> subjects) {
        return switch (warning.kind()) {
            case NEVER_ENTERED -> subjects.stream().map(this::net).map(Warnings::neverEnteredWarning);
            case SWITCH_ONLY -> subjects.stream().map(this::net).map(Warnings::switchOnlyWarning);
            case NEVER_FIRES ->
                grouped(subjects, subject -> declaration(subject, warning), Subject::name)
                        .map(group -> Warnings.neverFiredWarning(group.getKey(), group.getValue()));
            case UNCONNECTED_INPUT ->
                grouped(subjects, this::input, Subject::configuration)
                        .map(group -> Warnings.unconnectedWarning(group.getKey(), group.getValue()));
            case NOT_KEPT ->
                KeepWarnings.of(
                        parsed.model(), subjects.stream().map(unkept.get()::get).toList())
                        .stream();
            case VACUOUS_PROPERTY ->
                subjects.stream().map(subject -> Warnings.vacuousWarning(property(subject), List.of(subject)));
            case ABSENT_PLACE -> subjects.stream().flatMap(this::absentPlace);
            case ANSWERS_ITSELF ->
                subjects.stream()
                        .flatMap(subject ->
                                SelfAnswers.of(parsed.model(), properties.get(subject.name()), _ -> true).stream());
            case NO_EFFECT -> subjects.stream().flatMap(this::idleLines).map(Warnings::noEffectWarning);
            case EXECUTION_RULES -> subjects.stream().map(_ -> warning);
            case ZERO_TIME_CYCLE, TIME_LOCK_UNDECIDED ->
                subjects.isEmpty() ? Stream.empty() : Stream.of(inConfigurations(warning, subjects));
        };
    }

    /** A cycle's transitions are known from its message alone, and that of a capped warning has only the first cycle's. */
    private Warning inConfigurations(Warning warning, List<Subject> subjects) {
        boolean namesCycle = warning.kind() == Warning.Kind.ZERO_TIME_CYCLE && !Warnings.isCapped(warning);
        return new Warning(
                warning.kind(),
                namesCycle ? warning.location() : net(subjects.getFirst()).location(),
                Warnings.isCapped(warning)
                        ? warning.kind().allowance().word() + where(subjects)
                        : warning.message().replace(where(warning.subjects()), where(subjects)),
                subjects);
    }

    private Property property(Subject subject) {
        List<Property> namesakes = properties.get(subject.name());
        return namesakes.stream()
                .filter(property -> Objects.equals(property.configuration(), subject.configuration()))
                .findFirst()
                .orElseGet(namesakes::getFirst);
    }

    private Stream<Warning> absentPlace(Subject subject) {
        IntPredicate named =
                index -> parsed.model().configurations().get(index).name().equals(subject.configuration());
        return properties.get(subject.name()).stream()
                .flatMap(property -> absentPlaces.get().of(property, named).stream());
    }

    private String where(List<Subject> subjects) {
        return " in "
                + Phrases.list(subjects.stream().map(one -> net(one).name()).toList(), "and");
    }

    private Configuration net(Subject subject) {
        return requireNonNull(nets.get(subject.configuration()));
    }

    /** Returns it without its configuration, so that it is the same in all that inherit it. */
    private OpenInput input(Subject subject) {
        OpenInput input = requireNonNull(openInputs.get().get(subject));
        return new OpenInput(0, input.path(), input.event(), input.location());
    }

    private Location declaration(Subject transition, Warning warning) {
        Set<Location> all = declarations.get().get(transition.name());
        return all.contains(warning.location())
                ? warning.location()
                : all.iterator().next();
    }

    private static <K> Stream<Map.Entry<K, List<String>>> grouped(
            List<Subject> subjects, Function<Subject, K> key, Function<Subject, @Nullable String> word) {
        Map<K, List<String>> groups = new LinkedHashMap<>();
        subjects.forEach(subject -> groups.computeIfAbsent(key.apply(subject), _ -> new ArrayList<>())
                .add(requireNonNull(word.apply(subject))));
        return groups.entrySet().stream();
    }
}
