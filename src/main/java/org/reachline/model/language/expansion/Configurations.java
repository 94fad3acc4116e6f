package org.reachline.model.language.expansion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.DeclaredName;
import org.reachline.model.language.syntax.Index;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Statement;
import org.reachline.model.language.syntax.Template;
import org.reachline.model.language.text.DependencyOrder;

/** Writes out a model's configurations, each with the constants that it, its modes and its bases set. Not thread-safe. */
final class Configurations {
    /**
     * One configuration.
     *
     * @param modes for each of its indices the name of the mode that it is a value of, or "" if it is none
     * @param sizes the constants that its brackets and the name of its base have read
     */
    record Entry(
            DeclaredName.Element element,
            List<String> modes,
            @Nullable Name base,
            Statement.Configuration statement,
            Map<String, Site.Size> sizes) {
        Name name() {
            return element.name();
        }
    }

    private final ExpandedText model;
    private final Map<String, Entry> entries = new LinkedHashMap<>();
    private final ListMultimap<String, String> byArray = ArrayListMultimap.create();
    private final ListMultimap<String, String> byModeValue = ArrayListMultimap.create();
    private final Set<String> usedModes = new HashSet<>();
    private final Map<String, SetLines> setLines = new HashMap<>();
    private final Map<String, Site> sites = new LinkedHashMap<>();

    Configurations(ExpandedText model) {
        this.model = model;
    }

    void declare(Statement.Configuration statement, Bindings scope) {
        Site head = Site.outsideModules(model, model.top.constants);
        Template<Name> base = statement.base();
        for (DeclaredName.Element element : statement.name().elements(scope.at(head), statement.length())) {
            Name name = element.name();
            model.types.modeValue(name).ifPresent(value -> {
                throw name.repeats(value.name());
            });
            List<String> modes = new ArrayList<>();
            for (Index index : element.indices()) {
                Optional<Types.Value> value = valueAt(index, name);
                modes.add(value.map(one -> one.type().name().text()).orElse(""));
                value.ifPresent(_ -> byModeValue.put(index.text(), name.text()));
            }
            usedModes.addAll(modes);
            Entry earlier = entries.put(
                    name.text(),
                    new Entry(element, modes, base == null ? null : base.in(element.scope()), statement, head.sizes));
            if (earlier != null) {
                throw name.repeats(earlier.name());
            }
            byArray.put(name.array(), name.text());
        }
    }

    private Optional<Types.Value> valueAt(Index index, Name configuration) {
        return model.types.modeValue(new Name(index.text(), configuration.location()));
    }

    Optional<Entry> find(String name) {
        return Optional.ofNullable(entries.get(name));
    }

    boolean hasMode(String mode) {
        return usedModes.contains(mode);
    }

    boolean hasModeValue(String value) {
        return byModeValue.containsKey(value);
    }

    Collection<Entry> all() {
        return entries.values();
    }

    /** Returns the configurations that have a mode's value, or those of an array. Any other name stands for itself. */
    List<String> matching(Name name) {
        if (entries.containsKey(name.text())) {
            return List.of(name.text());
        }
        if (!byArray.containsKey(name.text()) && model.types.modeValue(name).isEmpty()) {
            return List.of(name.text());
        }
        List<String> found = (byArray.containsKey(name.text()) ? byArray : byModeValue).get(name.text());
        model.budget.spend(found.size(), name.location());
        return found;
    }

    /** Returns the configuration that a model with only one array of them starts in, unless it names another. */
    Optional<Name> firstOfOnlyArray() {
        return entries.size() > 1 && byArray.keySet().size() == 1
                ? entries.values().stream().findFirst().map(Entry::name)
                : Optional.empty();
    }

    /** Returns where the guard of a switch from a configuration is read. */
    Site siteOf(String configuration) {
        return sites.getOrDefault(configuration, model.top);
    }

    List<Declaration.Configuration> writeOut() {
        Map<String, Declaration.Configuration> written = new HashMap<>();
        for (String name : basesFirst()) {
            written.put(name, writeOut(requireNonNull(entries.get(name))));
        }
        return entries.keySet().stream().map(written::get).toList();
    }

    private Set<String> basesFirst() {
        return DependencyOrder.of(
                entries.keySet(),
                name -> {
                    Name base = requireNonNull(entries.get(name)).base();
                    if (base != null && !entries.containsKey(base.text())) {
                        throw base.unknown("configuration", entries.keySet());
                    }
                    return base == null ? List.of() : List.of(base.text());
                },
                cycle -> requireNonNull(entries.get(cycle.getFirst()))
                        .name()
                        .error("a configuration extends itself: " + DependencyOrder.describe(cycle, name -> name)));
    }

    private Declaration.Configuration writeOut(Entry entry) {
        Name base = entry.base();
        List<SetLines.Line> own = new ArrayList<>();
        for (Index index : entry.element().indices()) {
            valueAt(index, entry.name()).ifPresent(value -> own.addAll(value.assignments()));
        }
        requireOneReadingOfName(entry, own);
        own.addAll(SetLines.linesOf(entry.statement().assignments(), entry.element()));
        SetLines lines = (base == null ? SetLines.NONE : requireNonNull(setLines.get(base.text()))).replacedBy(own);
        setLines.put(entry.name().text(), lines);
        Site site = Site.outsideModules(model, lines.constants(model, entry.name()));
        for (Statement.Assignment line : site.constants.assignments.values()) {
            if (model.constants.find(line.constant(), site.constants).isEmpty()) {
                throw line.constant().unknown("constant", model.constantNames());
            }
        }
        if (base != null) {
            Map<String, Site.Size> inherited = siteOf(base.text()).sizes;
            requireSameSizes(inherited, entry.name(), site, "configuration " + base + " declares; make it a mode");
            site.sizes.putAll(inherited);
        }
        sites.put(entry.name().text(), site);
        List<Member> members = new ArrayList<>(site.constants.ownDefinitions());
        members.addAll(
                entry.statement().members().in(((Bindings) entry.element().scope()).at(site)));
        return new Declaration.Configuration(entry.name(), base, members);
    }

    /** The brackets say which configurations there are, so they are read before any mode holds. */
    private void requireOneReadingOfName(Entry entry, List<SetLines.Line> ofModes) {
        if (entry.sizes().isEmpty()) {
            return;
        }
        ConstantCache constants = SetLines.NONE.replacedBy(ofModes).constants(model, entry.name());
        constants.firstChanged(entry.sizes()).ifPresent(size -> {
            throw size.use()
                    .error(
                            "%s could be the top level's %s or the %s that the modes of %s give it; use a constant here that no mode sets"
                                    .formatted(size.use(), size.value(), constants.of(size.use()), entry.name()));
        });
    }

    /** A module is written out once for all configurations, so none may change a constant that has shaped it. */
    void checkSizesOfModules(Map<String, Site.Size> sizes) {
        sites.forEach((name, site) -> requireSameSizes(
                sizes, requireNonNull(entries.get(name)).name(), site, "a module declares; pass it as an argument"));
    }

    private static void requireSameSizes(Map<String, Site.Size> sizes, Name configuration, Site site, String whose) {
        site.constants.firstChanged(sizes).ifPresent(size -> {
            throw configuration.error("%s gives %s another value, but at %s that decides what %s"
                    .formatted(configuration, size.use(), size.use().location(), whose));
        });
    }

    /** Refuses a value from outside the text that every configuration replaces, since it would silently change none. */
    void checkValuesAreUsed(Set<String> replaced) {
        for (String constant : replaced) {
            List<Statement.Assignment> lines = sites.values().stream()
                    .flatMap(site -> Stream.ofNullable(site.constants.assignments.get(constant)))
                    .toList();
            if (!lines.isEmpty() && lines.size() == sites.size()) {
                Name first = lines.getFirst().constant();
                throw first.error("cannot set " + first + " from outside, since every configuration sets it itself");
            }
        }
    }
}
