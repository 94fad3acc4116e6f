package org.reachline.check.job;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.PropertyResult;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.Verdict;

/**
 * Finds each configuration in which {@code fair_path_exists} fails. One claim about the whole graph tells whether it fails anywhere, so
 * a sound model pays for one search. Only if it does is the same asked of each entered configuration. Not thread-safe.
 */
final class FairPathSites {
    private static final String NAME = Allowance.FAIR_PATH_EXISTS.word();

    private final ParsedModel parsed;

    /** The index of the claim about the whole graph, or -1 if no task judges one. */
    private final int anywhere;

    /** The model's properties, and then those that this adds. */
    private final List<Property> properties;

    private boolean hasLooked;

    FairPathSites(ParsedModel parsed) {
        this.parsed = parsed;
        properties = new ArrayList<>(parsed.properties());
        anywhere = anywhere(parsed);
    }

    private static int anywhere(ParsedModel parsed) {
        return Iterables.indexOf(parsed.properties(), FairPathSites::isAboutWholeGraph);
    }

    private static boolean isAboutWholeGraph(Property property) {
        return property.name().equals(NAME)
                && property.configuration() == null
                && !property.claim().equals(Claim.Holds.ALWAYS);
    }

    /**
     * Returns the configurations that may have no fair path, though that is not known. A failure of the claim about the whole graph shows
     * only the one in which its run ends.
     *
     * @param sites the verdicts of a count on the claims that this class adds
     */
    static IntStream inDoubt(Board board, List<PropertyResult> sites) {
        ModelQuestions questions = board.questions();
        Optional<Ruling.Failed> failure = board.failure(new Question.PropertyHolds(anywhere(questions.parsed())));
        if (failure.isEmpty()) {
            return IntStream.empty();
        }
        Set<@Nullable String> known = new HashSet<>();
        sites.forEach(site -> known.add(site.configuration()));
        for (int index = 0; index < questions.properties().size(); index++) {
            Property local = questions.properties().get(index);
            if (local.name().equals(NAME)
                    && board.failure(new Question.PropertyHolds(index)).isPresent()) {
                known.add(local.configuration());
            }
        }
        Integer end = failure.orElseThrow().end(questions.model());
        List<Configuration> nets = questions.model().configurations();
        return IntStream.range(0, nets.size())
                .filter(index -> !Objects.equals(end, index)
                        && !known.contains(nets.get(index).name())
                        && !board.isNeverEntered(index)
                        && !questions.allows(Allowance.FAIR_PATH_EXISTS, index));
    }

    /** Whether a count's verdicts on the claims that this class adds leave nothing to tell of a failure. */
    static boolean tellOf(Property property, Ruling.Failed failure, Model model, List<PropertyResult> sites) {
        if (!isAboutWholeGraph(property)) {
            return false;
        }
        Integer end = failure.end(model);
        return sites.stream()
                .anyMatch(site -> !site.holds()
                        && (end == null
                                || model.configurations().get(end).name().equals(site.configuration())));
    }

    List<Property> properties() {
        return properties;
    }

    /** Adds its claims to an exchange, if any are called for. The verdicts on the model's properties are final. */
    void askAfter(Supplier<List<Verdict>> verdicts, Set<String> entered, ExchangedClaims exchange) {
        if (hasLooked || anywhere < 0) {
            return;
        }
        hasLooked = true;
        if (!fails(verdicts.get().get(anywhere))) {
            return;
        }
        List<Configuration> nets = parsed.model().configurations();
        for (int index = 0; index < nets.size(); index++) {
            String name = nets.get(index).name();
            if (entered.contains(name) && !parsed.findingRules().allows(Allowance.FAIR_PATH_EXISTS, name)) {
                properties.add(new Property(
                        NAME, onlyIn(index), properties.get(anywhere).location(), "", name));
            }
        }
        if (added().count() > 1) {
            added().forEach(exchange::add);
        }
    }

    private Claim onlyIn(int configuration) {
        Claim claim = properties.get(anywhere).claim();
        if (!(claim instanceof Claim.Holds holds
                && holds.formula() instanceof StateFormula.Not(StateFormula.ExistsUntil reaching))) {
            throw new IllegalStateException(NAME + " is no claim about each state");
        }
        StateFormula here = StateFormula.in(parsed.model().configurations().size(), index -> index == configuration);
        return new Claim.Holds(
                StateFormula.not(StateFormula.existsFinally(StateFormula.and(List.of(here, reaching.goal())))),
                claim.scope());
    }

    /** Takes the verdicts on the model's properties and those of the exchange, and returns the one to word for each of the {@link #properties}. */
    List<Verdict> verdicts(List<Verdict> ofModel, Map<Integer, Verdict> exchanged) {
        List<Verdict> all = new ArrayList<>(ofModel);
        boolean alone = added().count() == 1;
        added().forEach(index ->
                all.add(alone ? ofModel.get(anywhere) : exchanged.getOrDefault(index, Verdict.UNDECIDED)));
        if (added().anyMatch(index -> fails(all.get(index)))) {
            // Its failure is told by those, which do not depend on where a trace happens to end.
            all.set(anywhere, Verdict.UNDECIDED);
        }
        return all;
    }

    private IntStream added() {
        return IntStream.range(parsed.properties().size(), properties.size());
    }

    private static boolean fails(Verdict verdict) {
        return !verdict.holds() && !verdict.equals(Verdict.UNDECIDED);
    }

    /** Joins the results of its claims into one, which comes first and has its failures in the order of the configurations. */
    static List<PropertyResult> joined(List<PropertyResult> results, Model model, boolean allDecided) {
        List<PropertyResult> joined = new ArrayList<>(results);
        if (joined.removeIf(result -> result.name().equals(NAME))) {
            Map<Optional<String>, PropertyResult> failing = new HashMap<>();
            results.stream()
                    .filter(result -> result.name().equals(NAME) && !result.holds())
                    .forEach(failure -> failing.putIfAbsent(Optional.ofNullable(failure.configuration()), failure));
            if (allDecided || !failing.isEmpty()) {
                joined.addFirst(PropertyResult.of(
                        NAME,
                        Stream.concat(
                                        model.configurations().stream().map(net -> Optional.of(net.name())),
                                        Stream.of(Optional.<String>empty()))
                                .flatMap(site -> Stream.ofNullable(failing.get(site)))
                                .toList()));
            }
        }
        return joined;
    }
}
