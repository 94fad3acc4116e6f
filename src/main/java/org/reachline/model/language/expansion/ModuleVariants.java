package org.reachline.model.language.expansion;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Index;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Scope;
import org.reachline.model.language.syntax.SizeUses;
import org.reachline.model.language.syntax.Statement;

/**
 * Writes out a model's modules. One whose parameters decide what it declares is written out once for each of their values that an
 * instance has, under a name such as {@code Belt(slots=3)}. Those of the standard library are written out only if they are used.
 */
final class ModuleVariants {
    private final ExpandedText model;
    private final Map<String, Statement.ModuleType> own = new LinkedHashMap<>();
    private final Map<String, Statement.ModuleType> library = new HashMap<>();
    private final Supplier<SetMultimap<String, String>> sizeNames = Suppliers.memoize(this::findSizeNames);
    private final Set<String> requested = new HashSet<>();
    private final Queue<Variant> pending = new ArrayDeque<>();
    private final Map<String, Site.Size> sizes = new LinkedHashMap<>();

    private record Variant(Name name, Statement.ModuleType module, Map<String, Index> arguments) {}

    ModuleVariants(ExpandedText model) {
        this.model = model;
    }

    void declare(Statement.ModuleType module) {
        Statement.ModuleType earlier = own.putIfAbsent(module.name().text(), module);
        if (earlier != null) {
            throw module.name().repeats(earlier.name());
        }
    }

    void importStandard() {
        library.putAll(StandardLibrary.modules());
    }

    /** Returns the constants that have decided what some module declares. */
    Map<String, Site.Size> sizes() {
        return sizes;
    }

    /** Returns the name of the module that an instance has, and sees to it that this is written out. */
    Name use(Name name, List<Operand> arguments, Scope scope) {
        Statement.ModuleType module = find(name.text());
        if (module == null) {
            if (StandardLibrary.modules().containsKey(name.text())) {
                throw name.error("unknown module " + name + "; write 'import standard' to use the library's");
            }
            return name;
        }
        if (isPlain(module)) {
            return name;
        }
        List<Name> parameters = module.parameters();
        if (arguments.size() != parameters.size()) {
            throw Member.Instance.wrongArguments(name, parameters.size(), arguments.size());
        }
        Map<String, Index> values = new LinkedHashMap<>();
        for (int position = 0; position < parameters.size(); position++) {
            String parameter = parameters.get(position).text();
            if (sizeNames.get().containsEntry(name.text(), parameter)) {
                Operand argument = arguments.get(position);
                values.put(parameter, new Index(scope.index(argument).text(), scope.number(argument)));
            }
        }
        String variant = values.isEmpty()
                ? name.text()
                : values.entrySet().stream()
                        .map(value -> value.getKey() + "=" + textOf(value.getValue(), name))
                        .collect(Collectors.joining(",", name.text() + "(", ")"));
        Limit.NAME_LENGTH.check(variant.length(), name.location());
        if (requested.add(variant)) {
            scope.spend(module.length(), name.location());
            pending.add(new Variant(new Name(variant, module.name().location()), module, values));
        }
        return new Name(variant, name.location());
    }

    /** The variant depends on a value's position as well as on its name. */
    private String textOf(Index size, Name module) {
        return size.isNamed() && model.types.needsPosition(size, module.location())
                ? size.text() + ":" + size.number()
                : size.text();
    }

    /** Call it once the configurations have been written out. */
    List<Declaration.ModuleType> writeOut() {
        List<Declaration.ModuleType> written = new ArrayList<>();
        own.values().stream()
                .filter(this::isPlain)
                .forEach(module -> written.add(writeOut(new Variant(module.name(), module, Map.of()))));
        while (!pending.isEmpty()) {
            written.add(writeOut(pending.remove()));
        }
        return written;
    }

    private Declaration.ModuleType writeOut(Variant variant) {
        Statement.ModuleType module = variant.module();
        Site site = new Site(
                model,
                model.top.constants,
                variant.arguments(),
                Multimaps.index(
                        module.conditions(),
                        condition -> condition.name().array().text()));
        List<Member> members = new ArrayList<>(Lists.transform(module.parameters(), Member.Parameter::new));
        members.addAll(module.members().in(site.scope()));
        site.checkConditions();
        rejectHiddenNames(module.conditions(), members);
        Iterables.filter(members, Member.Place.class)
                .forEach(place -> site.rejectVariableNamed(place.name().text()));
        site.sizes.forEach(sizes::putIfAbsent);
        return new Declaration.ModuleType(variant.name(), members);
    }

    /** A named condition shares the namespace of places. An output may have its name, and so give its value. */
    private static void rejectHiddenNames(List<Statement.Condition> conditions, List<Member> members) {
        Map<String, Name> names = new HashMap<>();
        conditions.forEach(condition ->
                names.put(condition.name().array().text(), condition.name().array()));
        for (Member.Named member : Iterables.filter(members, Member.Named.class)) {
            Name condition = names.get(member.name().array());
            if (condition != null
                    && !(member instanceof Member.ConditionOutput
                            || member instanceof Member.Invariant
                            || member instanceof Member.LocalProperty)) {
                throw member.name().repeats(condition);
            }
        }
    }

    /** A module of the model hides one of the library, so the library can grow without breaking a model. */
    private Statement.@Nullable ModuleType find(String name) {
        return own.getOrDefault(name, library.get(name));
    }

    /** Whether it is written out once, whether or not it is used. */
    private boolean isPlain(Statement.ModuleType module) {
        String name = module.name().text();
        return own.containsKey(name) && !sizeNames.get().containsKey(name);
    }

    /** Returns for each module the parameters that it uses as a size, or passes to one that is. */
    private SetMultimap<String, String> findSizeNames() {
        record Parameter(String module, String name) {}
        Set<Parameter> direct = new HashSet<>();
        ListMultimap<Parameter, Parameter> suppliers = ArrayListMultimap.create();
        for (String name : Sets.union(own.keySet(), library.keySet())) {
            Statement.ModuleType module = requireNonNull(find(name));
            Set<String> parameters = Set.copyOf(Lists.transform(module.parameters(), Name::text));
            Sets.intersection(parameters, module.sizeUses().names())
                    .forEach(parameter -> direct.add(new Parameter(name, parameter)));
            for (SizeUses.Argument argument : module.sizeUses().arguments()) {
                Statement.ModuleType part = find(argument.module());
                if (part != null && argument.position() < part.parameters().size()) {
                    Parameter supplied = new Parameter(
                            argument.module(),
                            part.parameters().get(argument.position()).text());
                    Sets.intersection(argument.names(), parameters)
                            .forEach(parameter -> suppliers.put(supplied, new Parameter(name, parameter)));
                }
            }
        }
        SetMultimap<String, String> found = HashMultimap.create();
        Traverser.<Parameter>forGraph(suppliers::get)
                .breadthFirst(direct)
                .forEach(parameter -> found.put(parameter.module(), parameter.name()));
        return found;
    }
}
