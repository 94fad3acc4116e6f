package org.reachline.check.comparison;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.check.Finding;
import org.reachline.model.Configuration;
import org.reachline.model.language.Edits;
import org.reachline.semantics.warning.Phrases;

/**
 * The first rule of a comparison: no obligation goes. Says in words where a revision asks less of itself than the old
 * model, since it may then have no new finding only because nothing looks for it.
 */
final class Weakenings {
    private static final int MOST_LINES = 40;

    private static final Kind ENTERED = stays("%s", Obligations::entered);

    /** A further kind of obligation is one more line here, and a method of {@link Obligations} that lists it. */
    private static final List<Kind> KINDS = List.of(
            stays("property %s is %s", Obligations::properties).inNamelessForm(),
            stays("property %s", Obligations::placesOfProperties).inNamelessForm(),
            stays("invariant %s is %s", Obligations::invariants).inNamelessForm(),
            stays("required event %s is %s", Obligations::requiredEvents).inNamelessForm(),
            stays("%s is %s", Obligations::ofModules).inNamelessForm(),
            stays("%s is no longer denied", Obligations::denied).inNamelessForm(),
            isNeverNew("%s is now allowed", Obligations::allowed).inNamelessForm(),
            isNeverNew("%s is new", Obligations::assumptions).inNamelessForm(),
            isNeverNew("invariant %s", Obligations::gaps).inNamelessForm());

    /** The places of each statement. */
    private final SetMultimap<String, String> statements = LinkedHashMultimap.create();

    private final Set<Finding> unasked = new HashSet<>();

    /**
     * @param wording takes the obligation's name, and then "changed" or "gone"
     * @param waives whether a model asks less by having one
     * @param survivesRenaming whether {@link SameModel} compares all that it means
     */
    private record Kind(
            String wording, Function<Obligations, Stream<Obligation>> list, boolean waives, boolean survivesRenaming) {
        Kind inNamelessForm() {
            return new Kind(wording, list, waives, true);
        }
    }

    Weakenings(CheckedModel old, CheckedModel revised, Edits edits, boolean sameModel) {
        List<String> names = Lists.transform(revised.nets(), Configuration::name);
        Obligations before = new Obligations(old, names, edits.modules());
        Obligations after = new Obligations(revised, names, edits.modules());
        if (!sameModel) {
            compare(ENTERED, before, after, Set.of());
        }
        // Of a configuration that is no longer entered there is no more to tell.
        Set<String> told = Set.copyOf(statements.values());
        for (Kind kind : KINDS) {
            if (!(sameModel && kind.survivesRenaming())) {
                compare(kind, kind.waives() ? after : before, kind.waives() ? before : after, told);
            }
        }
    }

    private static Kind stays(String wording, Function<Obligations, Stream<Obligation>> list) {
        return new Kind(wording, list, false, false);
    }

    private static Kind isNeverNew(String wording, Function<Obligations, Stream<Obligation>> list) {
        return new Kind(wording, list, true, false);
    }

    /** Notes those of one model that the other lacks. */
    private void compare(Kind kind, Obligations one, Obligations other, Set<String> told) {
        SetMultimap<String, String> meanings = HashMultimap.create();
        SetMultimap<String, String> names = HashMultimap.create();
        kind.list().apply(other).forEach(obligation -> {
            meanings.put(obligation.where(), obligation.meaning());
            names.put(obligation.where(), obligation.name());
        });
        Set<Finding> toldOf = Set.copyOf(unasked);
        kind.list()
                .apply(one)
                .filter(obligation -> obligation.finding() == null || !toldOf.contains(obligation.finding()))
                .filter(obligation -> !meanings.containsEntry(obligation.where(), obligation.meaning()))
                .forEach(lost -> {
                    Stream.ofNullable(lost.finding()).forEach(unasked::add);
                    if (!told.contains(lost.where())) {
                        String fate = names.containsEntry(lost.where(), lost.name()) ? "changed" : "gone";
                        statements.put(kind.wording().formatted(lost.name(), fate), lost.where());
                    }
                });
    }

    /** Returns the failures of the old model's invariants and properties that the revision does not ask about. */
    Set<Finding> unasked() {
        return unasked;
    }

    List<String> lines() {
        Stream<String> first = statements.asMap().entrySet().stream()
                .limit(MOST_LINES)
                .map(entry -> entry.getKey()
                        + (entry.getValue().contains(Obligation.EVERYWHERE)
                                ? ""
                                : " in " + Phrases.list(entry.getValue(), "and")));
        int rest = statements.keySet().size() - MOST_LINES;
        return Stream.concat(first, rest > 0 ? Stream.of("and " + rest + " more") : Stream.empty())
                .toList();
    }
}
