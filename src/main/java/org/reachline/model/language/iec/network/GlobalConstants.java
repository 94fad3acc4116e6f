package org.reachline.model.language.iec.network;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.language.iec.files.NameScope;
import org.reachline.model.language.iec.files.TypeFiles;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.StLexer;

/** Finds the declaration that a name means among the global constants. Not thread-safe. */
final class GlobalConstants {
    /** A constant is named with its file's group of them, as in {@code hoist::Limits::MAX}. Earlier releases of 4diac left that out. */
    private record Constant(String inGroup, String inPackage, XmlNode declaration) {}

    private final TypeFiles types;

    /** For each file, those that it may name, by their keys. */
    private final Map<String, ListMultimap<String, Constant>> visible = new HashMap<>();

    GlobalConstants(TypeFiles types) {
        this.types = types;
    }

    /**
     * Takes a name in upper case, and the element that has it. Returns those that it reaches in the best way: a constant of the
     * same file, or else one by its name with the group, or else one by the older name, unless an import names another.
     */
    List<XmlNode> find(String name, XmlNode user) {
        String file = user.location().file();
        ListMultimap<String, Constant> constants = visible.computeIfAbsent(file, _ -> visibleTo(user));
        List<Constant> named = constants.get(StLexer.simpleName(name));
        NameScope scope = types.scopeOf(user);
        List<Constant> meant = named.stream()
                .filter(constant -> constant.declaration().location().file().equals(file))
                .filter(constant ->
                        scope.mayMean(name, constant.inGroup()) || scope.mayMean(name, constant.inPackage()))
                .toList();
        if (meant.isEmpty()) {
            meant = scope.meant(name, named, Constant::inGroup);
        }
        if (meant.isEmpty()) {
            List<String> imports = scope.importsOf(name);
            meant = imports.isEmpty()
                    ? scope.meant(name, named, Constant::inPackage)
                    : named.stream()
                            .filter(constant -> imports.contains(constant.inPackage()))
                            .toList();
            if (!meant.isEmpty() && imports.isEmpty() && !name.contains("::")) {
                requireImportedGroups(meant.getFirst(), scope, constants.values(), user);
            }
        }
        return meant.stream().map(Constant::declaration).toList();
    }

    /** A group that is imported whole comes before an older name, and its file may have been forgotten. */
    private void requireImportedGroups(Constant older, NameScope scope, Collection<Constant> found, XmlNode user) {
        for (String imported : scope.importedWhole()) {
            if (!imported.equals(scope.own())
                    && !types.isFound(imported, user)
                    && found.stream().noneMatch(constant -> constant.inGroup().startsWith(imported + "::"))) {
                throw user.error(
                        "%s may be a constant of the import %s::*, whose file may be missing; add its library, or write %s"
                                .formatted(older.declaration().name(), imported, older.inGroup()));
            }
        }
    }

    private ListMultimap<String, Constant> visibleTo(XmlNode user) {
        ListMultimap<String, Constant> constants = ArrayListMultimap.create();
        for (XmlNode root : types.constantsFor(user)) {
            NameScope scope = NameScope.of(root);
            for (XmlNode declaration : root.within("GlobalConstants", "VarDeclaration")) {
                constants.put(
                        declaration.key(),
                        new Constant(
                                scope.qualify(root.get("Name") + "::" + declaration.name()),
                                scope.qualify(declaration.name()),
                                declaration));
            }
        }
        return constants;
    }
}
