package org.reachline.semantics.warning;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.DeclaredTransition;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.ReactionNames;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.model.language.text.IdleLine;
import org.reachline.model.language.text.OpenInput;
import org.reachline.model.language.text.UnkeptInstance;
import org.reachline.model.task.Share;
import org.reachline.semantics.warning.Warning.Kind;
import org.reachline.semantics.warning.Warning.Subject;

/**
 * Finds the signs that a fully checked model passes for the wrong reason. Its cost does not grow with the state count.
 */
public final class Warnings {
    private static final int MOST_OF_A_KIND = 50;

    /** Limits the size of a result. Past it, revisions are told apart by a digest of the other subjects. */
    private static final int MOST_FURTHER_SUBJECTS = 5_000;

    private static final String CAPPED = " more warnings like this)";

    private final Model model;
    private final FindingRules rules;
    private final List<Share> shares;
    private final List<Integer> entered;

    /** One instance's copy of a declaration, which is the same in all configurations that inherit the instance. */
    private record Declared(String path, Location location) {}

    private Warnings(ParsedModel parsed, List<Share> shares) {
        this.model = parsed.model();
        this.rules = parsed.findingRules();
        this.shares = shares;
        this.entered = IntStream.range(0, shares.size())
                .filter(this::isEntered)
                .boxed()
                .toList();
    }

    /**
     * Returns the warnings, causes before their likely effects, given a share for each of the model's configurations.
     *
     * @param notKept the instances whose state a switch can lose
     * @param vacuous for each of the model's own properties, whether it holds only because its premise never does
     */
    public static List<Warning> of(
            ParsedModel parsed,
            List<Share> shares,
            CycleSample sample,
            List<UnkeptInstance> notKept,
            List<Boolean> vacuous) {
        Warnings warnings = new Warnings(parsed, shares);
        return Stream.of(
                        warnings.unconnected(parsed.openInputs()),
                        ZeroTimeCycles.find(
                                parsed.model(), shares, warnings.enteredAndJudged(Kind.ZERO_TIME_CYCLE), sample),
                        parsed.findingRules().allows(Allowance.NO_EFFECT)
                                ? List.<Warning>of()
                                : Lists.transform(parsed.idleLines(), Warnings::noEffectWarning),
                        KeepWarnings.of(parsed.model(), notKept),
                        warnings.absentPlaces(parsed.properties()),
                        SelfAnswers.of(
                                parsed.model(),
                                parsed.properties(),
                                index -> warnings.judges(Kind.ANSWERS_ITSELF, index)),
                        warnings.neverEntered(),
                        warnings.neverFired(),
                        warnings.vacuous(parsed.properties(), vacuous),
                        warnings.switchOnly(),
                        ExecutionRules.of(parsed.model(), index -> warnings.judges(Kind.EXECUTION_RULES, index)))
                .flatMap(Warnings::capped)
                .toList();
    }

    /** Whether it also stands for those of its kind that are too many to list. */
    static boolean isCapped(Warning warning) {
        return warning.message().endsWith(CAPPED);
    }

    static Stream<Warning> capped(List<Warning> ofOneKind) {
        if (ofOneKind.size() <= MOST_OF_A_KIND) {
            return ofOneKind.stream();
        }
        Warning last = ofOneKind.get(MOST_OF_A_KIND - 1);
        String rest = " (and " + (ofOneKind.size() - MOST_OF_A_KIND) + CAPPED;
        List<Subject> subjects = ofOneKind.stream()
                .skip(MOST_OF_A_KIND - 1)
                .flatMap(warning -> warning.subjects().stream())
                .collect(Collectors.toCollection(ArrayList::new));
        int unnamed = subjects.size() - MOST_FURTHER_SUBJECTS;
        if (unnamed > 0) {
            String digest = digest(subjects.subList(MOST_FURTHER_SUBJECTS, subjects.size()));
            subjects = new ArrayList<>(subjects.subList(0, MOST_FURTHER_SUBJECTS));
            subjects.add(Subject.more(unnamed, digest));
        }
        return Stream.concat(
                ofOneKind.stream().limit(MOST_OF_A_KIND - 1),
                Stream.of(new Warning(last.kind(), last.location(), last.message() + rest, subjects)));
    }

    private static String digest(List<Subject> subjects) {
        return Hashing.combineUnordered(Lists.transform(
                        subjects,
                        subject -> Hashing.farmHashFingerprint64()
                                .hashUnencodedChars(subject.name() + " in " + subject.configuration())))
                .toString();
    }

    private List<Warning> unconnected(List<OpenInput> inputs) {
        Map<Declared, List<OpenInput>> byDeclaration = inputs.stream()
                .filter(input -> judges(Kind.UNCONNECTED_INPUT, input.configuration()))
                .collect(Collectors.groupingBy(
                        input -> new Declared(input.path(), input.location()),
                        LinkedHashMap::new,
                        Collectors.toList()));
        return byDeclaration.values().stream().map(this::unconnectedWarning).toList();
    }

    private Warning unconnectedWarning(List<OpenInput> occurrences) {
        return unconnectedWarning(
                occurrences.getFirst(),
                occurrences.stream()
                        .map(each -> configuration(each.configuration()).name())
                        .toList());
    }

    static Warning unconnectedWarning(OpenInput input, List<String> names) {
        return new Warning(
                Kind.UNCONNECTED_INPUT,
                input.location(),
                "input %s is unconnected in %s, so it %s"
                        .formatted(
                                input.path(),
                                Phrases.list(names, "and"),
                                input.event() ? "never occurs" : "is always false"),
                names.stream().map(name -> new Subject(input.path(), name)).toList());
    }

    static Warning noEffectWarning(IdleLine line) {
        return new Warning(Kind.NO_EFFECT, line.location(), line.message(), List.of(new Subject(line.name(), null)));
    }

    private List<Warning> neverEntered() {
        return IntStream.range(0, shares.size())
                .filter(index -> !isEntered(index) && judges(Kind.NEVER_ENTERED, index))
                .mapToObj(this::configuration)
                .map(Warnings::neverEnteredWarning)
                .toList();
    }

    static Warning neverEnteredWarning(Configuration net) {
        return new Warning(
                Kind.NEVER_ENTERED,
                net.location(),
                "configuration " + net.name() + " is never entered",
                List.of(Subject.of(net.name())));
    }

    /** It is normal for a transition to rest in some configurations, so only one that rests in all is reported. */
    private List<Warning> neverFired() {
        Map<DeclaredTransition, Location> idle = new LinkedHashMap<>();
        Set<DeclaredTransition> fired = new HashSet<>();
        for (int index : entered) {
            List<DeclaredTransition> transitions = DeclaredTransition.in(configuration(index));
            boolean judged = judges(Kind.NEVER_FIRES, index);
            Set<Integer> neverFired = Set.copyOf(shares.get(index).neverFired());
            for (int transition = 0; transition < transitions.size(); transition++) {
                DeclaredTransition declared = transitions.get(transition);
                if (!neverFired.contains(transition)) {
                    fired.add(declared);
                } else if (judged && !rules.allowsNeverFiring(declared)) {
                    idle.putIfAbsent(
                            declared,
                            configuration(index).transitions().get(transition).location());
                }
            }
        }
        idle.keySet().removeAll(fired);
        SetMultimap<Location, String> byLocation = LinkedHashMultimap.create();
        idle.forEach((declared, location) -> byLocation.put(location, declared.path()));
        return byLocation.asMap().entrySet().stream()
                .map(entry -> neverFiredWarning(entry.getKey(), List.copyOf(entry.getValue())))
                .toList();
    }

    static Warning neverFiredWarning(Location declaration, List<String> paths) {
        List<String> further =
                paths.stream().skip(1).map(ReactionNames::blockOrSelf).toList();
        String others = further.isEmpty() ? "" : ", nor does " + Phrases.list(further, "or");
        return new Warning(
                Kind.NEVER_FIRES,
                declaration,
                ReactionNames.unused(paths.getFirst()).orElse("transition " + paths.getFirst() + " never fires")
                        + others,
                paths.stream().map(path -> new Subject(path, null)).toList());
    }

    private List<Warning> absentPlaces(List<Property> properties) {
        if (properties.isEmpty() || shares.size() == 1) {
            return List.of();
        }
        AbsentPlaces absent = new AbsentPlaces(model);
        return properties.stream()
                .flatMap(property ->
                        absent.of(property, index -> isEntered(index) && judges(Kind.ABSENT_PLACE, index)).stream())
                .toList();
    }

    /** It is normal for a station to rest in some configurations, so only a property that is vacuous in all is reported. */
    private List<Warning> vacuous(List<Property> properties, List<Boolean> vacuous) {
        Map<List<String>, List<Property>> suspects = new LinkedHashMap<>();
        Set<List<String>> meaningful = new HashSet<>();
        SetMultimap<String, String> namesakes = HashMultimap.create();
        for (int index = 0; index < vacuous.size(); index++) {
            Property property = properties.get(index);
            List<String> family = List.of(property.name(), property.family());
            namesakes.put(property.name(), property.family());
            List<Integer> where =
                    entered.stream().filter(property.claim().scope()::judges).toList();
            if (!where.isEmpty() && !vacuous.get(index)) {
                meaningful.add(family);
            } else if (where.stream().anyMatch(net -> judges(Kind.VACUOUS_PROPERTY, net))
                    && rules.judgesTriggerOf(property.name())) {
                suspects.computeIfAbsent(family, _ -> new ArrayList<>()).add(property);
            }
        }
        suspects.keySet().removeAll(meaningful);
        // Only their configurations tell different properties of one name apart.
        Function<Property, Subject> subject = property -> new Subject(
                property.name(), namesakes.get(property.name()).size() > 1 ? property.configuration() : null);
        return suspects.values().stream()
                .map(family -> vacuousWarning(
                        family.getFirst(),
                        family.stream().map(subject).distinct().toList()))
                .toList();
    }

    static Warning vacuousWarning(Property property, List<Subject> subjects) {
        return new Warning(
                Kind.VACUOUS_PROPERTY,
                property.location(),
                "property %s holds only because what stands before its '%s' never occurs"
                        .formatted(property.name(), property.claim() instanceof Claim.LeadsTo ? "leads to" : "implies"),
                subjects);
    }

    private List<Warning> switchOnly() {
        return enteredAndJudged(Kind.SWITCH_ONLY).stream()
                .filter(index -> shares.get(index).switchOnly())
                .map(this::configuration)
                .map(Warnings::switchOnlyWarning)
                .toList();
    }

    static Warning switchOnlyWarning(Configuration net) {
        return new Warning(
                Kind.SWITCH_ONLY,
                net.location(),
                "configuration " + net.name()
                        + " has a state that only a switch can leave; switches are optional, so the line may stand there",
                List.of(Subject.of(net.name())));
    }

    private List<Integer> enteredAndJudged(Kind kind) {
        return entered.stream().filter(index -> judges(kind, index)).toList();
    }

    private boolean judges(Kind kind, int configuration) {
        return !rules.allows(kind.allowance(), configuration(configuration).name());
    }

    private boolean isEntered(int configuration) {
        return shares.get(configuration).states().signum() > 0;
    }

    private Configuration configuration(int index) {
        return model.configurations().get(index);
    }
}
