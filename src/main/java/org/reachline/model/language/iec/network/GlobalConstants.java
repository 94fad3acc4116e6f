package org.reachline.model.language.iec.network;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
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

    /** Takes a name in upper case, and the element that has it. A name that may mean different values is refused. */
    Optional<XmlNode> find(String name, XmlNode user) {
        String file = user.location().file();
        List<Constant> named =
                visible.computeIfAbsent(file, _ -> visibleTo(user)).get(StLexer.simpleName(name));
        NameScope scope = types.scopeOf(user);
        List<XmlNode> meant = named.stream()
                .filter(constant ->
                        scope.mayMean(name, constant.inGroup()) || scope.mayMean(name, constant.inPackage()))
                .map(Constant::declaration)
                .toList();
        List<XmlNode> own = meant.stream()
                .filter(declaration -> declaration.location().file().equals(file))
                .toList();
        List<XmlNode> candidates = own.isEmpty() ? meant : own;
        for (XmlNode other : candidates) {
            if (!Stream.of("Type", "ArraySize", "InitialValue")
                    .allMatch(
                            part -> other.get(part).equals(candidates.getFirst().get(part)))) {
                throw other.error("the constant %s has another value at %s"
                        .formatted(name, candidates.getFirst().location()));
            }
        }
        return candidates.stream().findFirst();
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
