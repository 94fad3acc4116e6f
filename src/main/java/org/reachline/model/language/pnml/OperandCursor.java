package org.reachline.model.language.pnml;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLStreamException;

/** Walks the elements of a contest formula, and refuses text, attributes and operands that no operator would look at. Not thread-safe. */
final class OperandCursor {
    private final XmlCursor xml;
    private Hasher spelling = Hashing.sha256().newHasher();

    /** Reads an element that has just been entered to its end. */
    interface Part<T> {
        T read(Element start) throws XMLStreamException;
    }

    OperandCursor(XmlCursor xml) {
        this.xml = xml;
    }

    /** Returns a digest of what it has passed since it was last asked, without the layout. */
    String takeSpelling() {
        String digest = spelling.hash().toString();
        spelling = Hashing.sha256().newHasher();
        return digest;
    }

    <T> T only(Element parent, Part<T> part) throws XMLStreamException {
        return between(parent, 1, 1, "needs exactly one operand", part).getFirst();
    }

    <T> List<T> some(Element parent, Part<T> part) throws XMLStreamException {
        return between(parent, 1, Integer.MAX_VALUE, "needs at least one operand", part);
    }

    /** Reads the operands of the open element, whose number must obey a rule. */
    <T> List<T> between(Element parent, int least, int most, String rule, Part<T> part) throws XMLStreamException {
        List<T> operands = new ArrayList<>();
        boolean more = next(parent);
        for (; more && operands.size() < most; more = next(parent)) {
            operands.add(part.read(enter()));
        }
        if (more || operands.size() < least) {
            throw parent.error("<" + parent.name() + "> " + rule);
        }
        return List.copyOf(operands);
    }

    /** Moves into the next operand of the open element. If there is none, closes that element and returns false. */
    boolean next(Element parent) throws XMLStreamException {
        StringBuilder text = new StringBuilder();
        boolean entered = xml.nextChild(text);
        if (!text.toString().isBlank()) {
            throw parent.error("<" + parent.name() + "> has bare text; a name belongs in <place> or <transition>");
        }
        spelling.putBoolean(entered);
        return entered;
    }

    /** Returns the element just entered, without its content. */
    Element enter() {
        Element start = xml.start();
        if (start.attributes().keySet().stream().anyMatch(name -> !name.startsWith("xml"))) {
            throw start.error("<" + start.name() + "> has an attribute, which is not supported in a formula");
        }
        spell(start.name());
        return start;
    }

    /** Reads the open element, which has only text, to its end. */
    Element withText(Element start) throws XMLStreamException {
        StringBuilder text = new StringBuilder();
        if (xml.nextChild(text)) {
            throw start.error("<" + start.name() + "> takes no operand");
        }
        spell(text.toString().strip());
        return new Element(start.name(), start.attributes(), text.toString(), List.of(), start.location());
    }

    private void spell(String word) {
        spelling.putInt(word.length()).putUnencodedChars(word);
    }
}
