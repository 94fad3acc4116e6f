package org.reachline.model.language.iec.network;

import java.util.List;
import org.reachline.model.language.iec.files.NameScope;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.Variable;

/** Tells which pins 4diac lets a connection join. */
final class PinTypes {
    private PinTypes() {}

    static void requireAssignable(Variable source, Variable destination, XmlNode line) {
        boolean bothTracked = source.type().isTracked() && destination.type().isTracked();
        if (bothTracked && source.bounds().size() != destination.bounds().size()) {
            throw line.error("only one of %s and %s is an array".formatted(source.name(), destination.name()));
        } else if (bothTracked
                && !source.type().isGeneric()
                && !destination.type().accepts(source.type())) {
            throw line.error("%s is of type %s, and cannot take the %s of %s; put a conversion between them"
                    .formatted(
                            destination.name(),
                            destination.type().name(),
                            source.type().name(),
                            source.name()));
        }
    }

    /** Copies of a type's file may differ, so its name is not enough. */
    static boolean areOfOneType(Block adapter, Block other) {
        return adapter.definition.location().equals(other.definition.location())
                || (adapter.type.equals(other.type)
                        && outline(adapter.definition).equals(outline(other.definition)));
    }

    private static List<Object> outline(XmlNode type) {
        return List.of(
                NameScope.of(type).own(),
                type.all("InterfaceList").stream()
                        .flatMap(XmlNode::subtree)
                        .filter(part ->
                                List.of("Event", "With", "VarDeclaration").contains(part.tag()))
                        .map(part ->
                                List.of(part.get("Name"), part.get("Var"), part.get("Type"), part.get("ArraySize")))
                        .toList());
    }
}
