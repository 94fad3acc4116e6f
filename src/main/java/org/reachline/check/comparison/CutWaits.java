package org.reachline.check.comparison;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Property;
import org.reachline.model.Switch;
import org.reachline.platform.memory.JobBudget;
import org.reachline.property.WaitCarrying;

/**
 * A switch ends the wait of a local {@code leads to} before its response. An optional switch takes no path from the wait, so it counts
 * only if the revision has lost a switch that carried the wait over. A {@link WaitProbe} tells whether a wait can meet a switch.
 * A switch is known by its target and its guard, so an old emergency stop excuses no other way to the same mode. Not thread-safe.
 */
final class CutWaits implements Easing {
    private static final String URGENT = "an urgent switch to ";
    private static final String ANY = "a switch to ";
    private static final String WHEN = " when ";

    private final CheckedModel old;
    private final CheckedModel revised;
    private final FurtherChecks further;

    /** By the model, and the name and text of a property. */
    private final Map<List<Object>, Ways> ways = new HashMap<>();

    /**
     * The switches out of the configurations that have one property.
     *
     * @param carrying each as its source, its target and a digest of its guard
     */
    private record Ways(List<Switch> ending, Set<List<String>> carrying) {}

    CutWaits(CheckedModel old, CheckedModel revised, FurtherChecks further) {
        this.old = old;
        this.revised = revised;
        this.further = further;
    }

    @Override
    public Stream<String> details(Property property, List<Property> counterparts) {
        if (!isLocalWait(property)) {
            return Stream.empty();
        }
        Ways now = waysOf(revised, property);
        boolean carriesAsBefore = counterparts.stream()
                .filter(one -> Objects.equals(property.configuration(), one.configuration()))
                .allMatch(one -> now.carrying.containsAll(waysOf(old, one).carrying));
        return now.ending.stream()
                .filter(change -> change.urgent() || !carriesAsBefore)
                .map(change -> (change.urgent() ? URGENT : ANY) + identityOf(revised, change))
                .distinct();
    }

    private Ways waysOf(CheckedModel side, Property property) {
        return ways.computeIfAbsent(List.of(side, property.name(), property.family()), _ -> {
            Claim.LeadsTo claim = (Claim.LeadsTo) property.claim();
            Ways found = new Ways(new ArrayList<>(), new HashSet<>());
            for (Switch change : side.model().switches()) {
                JobBudget.spend(1);
                if (WaitCarrying.carries(side.model(), change, claim)) {
                    found.carrying.add(List.of(side.nets().get(change.source()).name(), identityOf(side, change)));
                } else if (claim.scope().covers(change.source())) {
                    found.ending.add(change);
                }
            }
            return found;
        });
    }

    private static String identityOf(CheckedModel side, Switch change) {
        return side.nets().get(change.target()).name() + WHEN + side.guardOf(change);
    }

    /** Whether an urgent switch would end a wait of one of the revision's properties, if it were open during one. */
    boolean mayBeForcedOff(Property property) {
        return isLocalWait(property)
                && waysOf(revised, property).ending.stream().anyMatch(Switch::urgent);
    }

    private static boolean isLocalWait(Property property) {
        return property.configuration() != null && property.claim() instanceof Claim.LeadsTo;
    }

    @Override
    public CompletableFuture<Answers<Question>> ask(CheckedModel side, List<Question> questions) {
        Map<Question, List<Switch>> endings = Maps.filterValues(
                Maps.toMap(
                        questions,
                        question -> waysOf(side, question.property).ending.stream()
                                .filter(change -> question.detail.equals(ANY + identityOf(side, change))
                                        || (change.urgent()
                                                && question.detail.equals(URGENT + identityOf(side, change))))
                                .toList()),
                switches -> !switches.isEmpty());
        WaitProbe probe = new WaitProbe(
                side.model(), endings.values().stream().flatMap(List::stream).toList());
        Map<Question, Property> claims = new LinkedHashMap<>();
        endings.forEach((question, switches) -> claims.put(
                question,
                question.property.withClaim(probe.neverMeets((Claim.LeadsTo) question.property.claim(), switches))));
        return further.refute(probe.model(), claims);
    }

    @Override
    public String statement(Question question) {
        return question.detail.substring(0, question.detail.lastIndexOf(WHEN)) + " newly ends the wait of property "
                + question.property.name();
    }
}
