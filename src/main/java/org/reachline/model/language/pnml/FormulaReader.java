package org.reachline.model.language.pnml;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import java.io.InputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.text.PropertyResolver;

/** Reads the Model Checking Contest's formulas on reachability, CTL and upper bounds, for a place/transition net. A formula may be very long, so its XML is never held. */
public final class FormulaReader {
    private final Map<String, Integer> places = new HashMap<>();
    private final Map<String, Transition> transitions;
    private final LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);

    private final Map<String, Formula> enablings = new HashMap<>();
    private final XmlCursor xml;

    private final OperandCursor operands;

    private FormulaReader(Configuration net, XmlCursor xml) {
        this.xml = xml;
        operands = new OperandCursor(xml);
        net.places().forEach(place -> places.put(place.name(), places.size()));
        transitions = Maps.uniqueIndex(net.transitions(), Transition::name);
    }

    /** Throws {@link ModelException} for anything else. The caller limits the length of the content. */
    public static List<Property> read(String file, InputStream content, Model model) {
        return XmlCursor.read(
                file, content, xml -> new FormulaReader(model.configurations().getFirst(), xml).document());
    }

    private List<Property> document() throws XMLStreamException {
        xml.nextChild();
        Element root = xml.start();
        if (!root.name().equals("property-set")) {
            throw root.error(
                    "this XML holds no formulas: its root element is <" + root.name() + ">, not <property-set>");
        }
        Map<String, Property> properties = new LinkedHashMap<>();
        while (xml.nextChild()) {
            Property property = property(xml.start());
            Property first = properties.putIfAbsent(property.name(), property);
            if (first != null) {
                throw new Name(property.name(), property.location()).repeats(new Name(first.name(), first.location()));
            }
        }
        // Reading on to the end finds a second document, and makes gzip verify its checksum.
        xml.nextChild();
        if (properties.isEmpty()) {
            throw root.error("<property-set> has no <property>");
        }
        return List.copyOf(properties.values());
    }

    private Property property(Element start) throws XMLStreamException {
        Name id = null;
        Claim claim = null;
        while (xml.nextChild()) {
            switch (xml.name()) {
                case "id" -> id = first(id, start, _ -> name(xml.readWhole()));
                case "formula" -> claim = first(claim, start, _ -> operands.only(operands.enter(), this::claim));
                default -> {
                    var _ = xml.readWhole();
                }
            }
        }
        return PropertyResolver.ownProperty(
                given(id, start, "id"), given(claim, start, "formula"), operands.takeSpelling());
    }

    private Claim claim(Element start) throws XMLStreamException {
        return start.name().equals("place-bound")
                ? new Claim.Bound(List.of(tokens(start)))
                : new Claim.Holds(formula(start));
    }

    private StateFormula formula(Element start) throws XMLStreamException {
        budget.spend(1, start.location());
        return switch (start.name()) {
            case "true" -> constant(start, marking(Formula.always()));
            case "false" -> constant(start, marking(new Formula.Not(Formula.always())));
            case "deadlock" -> constant(start, new StateFormula.Deadlock());
            case "negation" -> StateFormula.not(operands.only(start, this::formula));
            case "conjunction" -> StateFormula.and(operands.some(start, this::formula));
            case "disjunction" -> StateFormula.or(operands.some(start, this::formula));
            case "exists-path" -> operands.only(start, path -> quantified(true, path));
            case "all-paths" -> operands.only(start, path -> quantified(false, path));
            case "is-fireable" -> marking(new Formula.Or(operands.some(start, this::enabled)));
            case "integer-le" -> {
                List<Formula.Sum> sides = operands.between(start, 2, 2, "needs two operands", this::sum);
                yield marking(new Formula.Comparison(sides.getFirst(), Formula.Relation.AT_MOST, sides.getLast()));
            }
            default -> throw unsupported(start);
        };
    }

    private StateFormula constant(Element start, StateFormula meaning) throws XMLStreamException {
        var _ = operands.between(start, 0, 0, "takes no operand", this::formula);
        return meaning;
    }

    private StateFormula quantified(boolean exists, Element path) throws XMLStreamException {
        if (path.name().equals("until")) {
            return until(exists, path);
        }
        UnaryOperator<StateFormula> operator = switch (path.name()) {
            case "next" -> exists ? StateFormula.ExistsNext::new : StateFormula::allNext;
            case "finally" -> exists ? StateFormula::existsFinally : StateFormula::allFinally;
            case "globally" -> exists ? StateFormula::existsGlobally : StateFormula::allGlobally;
            default -> throw unsupported(path);
        };
        return operator.apply(operands.only(path, this::formula));
    }

    private StateFormula until(boolean exists, Element start) throws XMLStreamException {
        StateFormula before = null;
        StateFormula reach = null;
        while (operands.next(start)) {
            switch (xml.name()) {
                case "before" -> before = first(before, start, _ -> operands.only(operands.enter(), this::formula));
                case "reach" -> reach = first(reach, start, _ -> operands.only(operands.enter(), this::formula));
                case "strength" -> requireStrong(operands.withText(operands.enter()));
                default -> throw unsupported(operands.enter());
            }
        }
        StateFormula through = given(before, start, "before");
        StateFormula goal = given(reach, start, "reach");
        return exists ? new StateFormula.ExistsUntil(through, goal) : new StateFormula.AllUntil(through, goal);
    }

    private static void requireStrong(Element strength) {
        if (!strength.text().strip().equals("strong")) {
            throw strength.error("only a strong <until> is supported; write a weak one with <globally> or <negation>");
        }
    }

    private Formula enabled(Element start) throws XMLStreamException {
        Transition transition = named(start, "transition", transitions);
        budget.spend(1 + transition.takes().size() + transition.guard().size(), start.location());
        return enablings.computeIfAbsent(transition.name(), _ -> transition.enabling());
    }

    private Formula.Sum sum(Element start) throws XMLStreamException {
        return switch (start.name()) {
            case "tokens-count" -> tokens(start);
            case "integer-constant" -> {
                Integer value = Ints.tryParse(operands.withText(start).text().strip());
                if (value == null || value < 0) {
                    throw start.error("<integer-constant> needs a whole number from 0 to " + Integer.MAX_VALUE);
                }
                yield new Formula.Sum(List.of(), value);
            }
            default -> throw unsupported(start);
        };
    }

    private Formula.Sum tokens(Element start) throws XMLStreamException {
        return new Formula.Sum(operands.some(start, this::place), 0);
    }

    private Integer place(Element start) throws XMLStreamException {
        budget.spend(1, start.location());
        return named(start, "place", places);
    }

    private <T> T named(Element element, String kind, Map<String, T> known) throws XMLStreamException {
        if (!element.name().equals(kind)) {
            throw unsupported(element);
        }
        Name name = name(operands.withText(element));
        return Optional.ofNullable(known.get(name.text())).orElseThrow(() -> name.unknown(kind, known.keySet()));
    }

    private static Name name(Element element) {
        String text = element.text().strip();
        if (text.isEmpty()) {
            throw element.error("<" + element.name() + "> is empty");
        }
        Limit.NAME_LENGTH.check(text.length(), element.location());
        return new Name(text, element.location());
    }

    private static StateFormula marking(Formula formula) {
        return new StateFormula.Marking(List.of(formula));
    }

    /** Reads the element just entered, unless one of its name came before. */
    private <T> T first(@Nullable T earlier, Element parent, OperandCursor.Part<T> part) throws XMLStreamException {
        if (earlier != null) {
            throw needsOne(parent, xml.name());
        }
        return part.read(xml.start());
    }

    private static <T> T given(@Nullable T part, Element parent, String name) {
        if (part == null) {
            throw needsOne(parent, name);
        }
        return part;
    }

    private static ModelException needsOne(Element parent, String name) {
        return parent.error("<" + parent.name() + "> needs exactly one <" + name + ">");
    }

    private static ModelException unsupported(Element element) {
        return element.error("<" + element.name()
                + "> is not supported here; formulas may be about reachability, CTL or upper bounds, but not LTL");
    }
}
