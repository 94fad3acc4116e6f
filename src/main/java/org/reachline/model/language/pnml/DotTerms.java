package org.reachline.model.language.pnml;

import java.util.List;
import java.util.OptionalInt;
import org.reachline.model.language.diagnostic.ModelException;

/**
 * Reads the labels of a coloured net whose only colour is {@code dot}, the plain token. TAPAAL saves every
 * place/transition net like that. Any other sort or term is refused.
 */
final class DotTerms {
    private DotTerms() {}

    static void requireSort(Element place) {
        for (Element type : place.children("type")) {
            Element sort = structure(type, place);
            if (!sort.name().equals("dot") && !refersToDot(sort, "usersort")) {
                throw refusal(type, place);
            }
        }
    }

    /** Returns the number of tokens in a label such as {@code 3'dot}, if the node has it. */
    static OptionalInt count(Element node, String label) {
        List<Element> labels = node.children(label);
        if (labels.isEmpty()) {
            return OptionalInt.empty();
        }
        if (labels.size() > 1) {
            throw node.repeated(label);
        }
        return OptionalInt.of(tokens(structure(labels.getFirst(), node), labels.getFirst(), node));
    }

    private static int tokens(Element term, Element label, Element node) {
        List<Element> parts = term.children();
        if (term.name().equals("dotconstant") || refersToDot(term, "useroperator")) {
            return 1;
        }
        if (parts.size() == 1 && (term.name().equals("subterm") || term.name().equals("add"))) {
            return tokens(parts.getFirst(), label, node);
        }
        if (term.name().equals("numberof") && parts.size() == 2 && tokens(parts.getLast(), label, node) == 1) {
            List<Element> factor = parts.getFirst().children("numberconstant");
            if (factor.size() == 1) {
                return TokenCounts.number(node, label.name(), factor.getFirst().required("value"));
            }
        }
        throw refusal(label, node);
    }

    private static Element structure(Element label, Element node) {
        List<Element> content = label.children("structure").stream()
                .flatMap(structure -> structure.children().stream())
                .toList();
        if (content.size() != 1) {
            throw refusal(label, node);
        }
        return content.getFirst();
    }

    private static boolean refersToDot(Element element, String name) {
        return element.name().equals(name) && "dot".equals(element.attributes().get("declaration"));
    }

    private static ModelException refusal(Element label, Element node) {
        return label.error(node + " has <" + label.name() + ">: " + Labels.COLOURED);
    }
}
