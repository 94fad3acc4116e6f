package org.reachline.model.language.text;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Reference;

/** Spells the paths of a valid model as they would be if modules had other names for their places and transitions. Immutable. */
final class PathRenames {
    /** By the name of a module or configuration, and then by their own. */
    private final Table<String, String, Member.Named> inModules = HashBasedTable.create();

    private final Table<String, String, Member.Named> inConfigurations = HashBasedTable.create();
    private final Map<String, String> bases = new HashMap<>();

    /** The modules that each name of an instance has in any configuration. */
    private final SetMultimap<String, String> atTopLevel = HashMultimap.create();

    PathRenames(List<Declaration> declarations) {
        for (Declaration declaration : declarations) {
            if (declaration instanceof Declaration.ModuleType(Name name, List<Member> members)) {
                parts(members)
                        .forEach(part -> inModules.put(name.text(), part.name().text(), part));
            } else if (declaration instanceof Declaration.Configuration(Name name, Name base, List<Member> members)) {
                parts(members).forEach(part -> {
                    inConfigurations.put(name.text(), part.name().text(), part);
                    atTopLevel.putAll(part.name().text(), moduleOf(part).toList());
                });
                if (base != null) {
                    bases.put(name.text(), base.text());
                }
            }
        }
    }

    Function<Reference, String> inModule(String module, Table<String, String, String> renames) {
        return path -> spell(path, moduleOf(inModules.get(module, path.first().text())), renames);
    }

    Function<Reference, String> inConfiguration(String configuration, Table<String, String, String> renames) {
        return path -> spell(
                path,
                Stream.iterate(configuration, Objects::nonNull, bases::get)
                        .flatMap(name ->
                                moduleOf(inConfigurations.get(name, path.first().text())))
                        .limit(1),
                renames);
    }

    Function<Reference, String> atTopLevel(Table<String, String, String> renames) {
        return path -> spell(path, atTopLevel.get(path.first().text()).stream(), renames);
    }

    /** Takes the modules that the path's first name may stand for. It gets a new spelling only if they agree on one. */
    private String spell(Reference path, Stream<String> modules, Table<String, String, String> renames) {
        String text = path.text();
        if (renames.isEmpty()) {
            return text;
        }
        Stream<String> owners = modules;
        for (Name instance : path.parts().subList(1, path.parts().size() - 1)) {
            owners = owners.flatMap(module -> moduleOf(inModules.get(module, instance.text())));
        }
        String last = path.last().text();
        List<String> names = owners.filter(module -> inModules.contains(module, last))
                .map(module -> Objects.requireNonNullElse(renames.get(module, last), last))
                .distinct()
                .toList();
        return names.size() == 1 ? text.substring(0, text.length() - last.length()) + names.getFirst() : text;
    }

    private static Stream<Member.Named> parts(List<Member> members) {
        return members.stream()
                .filter(member -> member instanceof Member.Instance
                        || member instanceof Member.Place
                        || member instanceof Member.Transition)
                .map(Member.Named.class::cast);
    }

    private static Stream<String> moduleOf(@Nullable Member member) {
        return member instanceof Member.Instance instance
                ? Stream.of(instance.module().text())
                : Stream.empty();
    }
}
