package org.reachline.model.language.pnml;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.xml.XmlInput;
import org.reachline.platform.concurrent.Interruption;

/**
 * Walks an XML document in bounded memory. It reads no DTD and no entity, so it opens no other file. Not thread-safe.
 */
final class XmlCursor {
    private final String file;
    private final XMLStreamReader reader;
    private @Nullable Watcher watcher;

    /** Makes something of a whole document. */
    interface DocumentReader<T> {
        T read(XmlCursor xml) throws XMLStreamException;
    }

    /** Reads the element just entered to its end. */
    interface ElementReader {
        void read() throws XMLStreamException;
    }

    /** Is told of all that the cursor passes, whoever reads or skips it. */
    interface Watcher {
        /** Takes the element without its content. */
        void enter(Element element);

        /** The open element has text other than white space. */
        void text();

        void leave();
    }

    private XmlCursor(String file, XMLStreamReader reader) {
        this.file = file;
        this.reader = reader;
    }

    /** Throws {@link ModelException} if the content is no XML. */
    static <T> T read(String file, InputStream content, DocumentReader<T> document) {
        return XmlInput.read(file, content, reader -> document.read(new XmlCursor(file, reader)));
    }

    void watchWith(Watcher all) {
        watcher = all;
    }

    /** Moves into the next child of the open element. If there is none, closes that element and returns false. */
    boolean nextChild() throws XMLStreamException {
        return nextChild(null);
    }

    /** Does the same, and adds the text on the way to some other. */
    boolean nextChild(@Nullable StringBuilder text) throws XMLStreamException {
        return nextChild(text, new LimitedTotal(Limit.XML_NODE));
    }

    private boolean nextChild(@Nullable StringBuilder text, LimitedTotal size) throws XMLStreamException {
        while (true) {
            switch (next()) {
                case XMLStreamConstants.START_ELEMENT -> {
                    return true;
                }
                case XMLStreamConstants.END_ELEMENT, XMLStreamConstants.END_DOCUMENT -> {
                    return false;
                }
                case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA -> {
                    if (text != null && !(text.isEmpty() && reader.isWhiteSpace())) {
                        size.spend(reader.getTextLength(), location());
                        text.append(reader.getText());
                    }
                }
                case XMLStreamConstants.DTD -> XmlInput.refuseDefaults(reader.getText(), location());
                default -> {} // Comments and processing instructions mean nothing.
            }
        }
    }

    private int next() throws XMLStreamException {
        Interruption.poll();
        int event = reader.next();
        if (watcher != null) {
            switch (event) {
                case XMLStreamConstants.START_ELEMENT -> watcher.enter(start());
                case XMLStreamConstants.END_ELEMENT -> watcher.leave();
                case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA -> {
                    if (!reader.isWhiteSpace()) {
                        watcher.text();
                    }
                }
                default -> {}
            }
        }
        return event;
    }

    /** Returns the name of the element just entered. */
    String name() {
        String name = reader.getLocalName();
        return name.substring(name.indexOf(':') + 1);
    }

    /** Returns the element just entered, without its content. */
    Element start() {
        Map<String, String> attributes = new HashMap<>();
        for (int index = 0; index < reader.getAttributeCount(); index++) {
            attributes.put(reader.getAttributeLocalName(index), reader.getAttributeValue(index));
        }
        return new Element(name(), attributes, "", List.of(), location());
    }

    /** Reads the element just entered to its end. Of cosmetic labels it keeps only the tools' data. */
    Element read() throws XMLStreamException {
        return read(new LimitedTotal(Limit.XML_NODE), false);
    }

    /** Reads the element just entered to its end, and leaves nothing out. */
    Element readWhole() throws XMLStreamException {
        return readWhole(new LimitedTotal(Limit.XML_NODE));
    }

    private Element readWhole(LimitedTotal size) throws XMLStreamException {
        Element start = start(size);
        StringBuilder text = new StringBuilder();
        List<Element> children = new ArrayList<>();
        while (nextChild(text, size)) {
            children.add(readWhole(size));
        }
        return new Element(start.name(), start.attributes(), text.toString(), children, start.location());
    }

    private Element start(LimitedTotal size) {
        return charged(start(), size);
    }

    private static Element charged(Element kept, LimitedTotal size) {
        size.spend(kept.size(), kept.location());
        return kept;
    }

    private Element read(LimitedTotal size, boolean inToolData) throws XMLStreamException {
        Element start = start(size);
        Element note = null;
        boolean isToolData = inToolData || start.name().equals(Labels.TOOL_DATA);
        StringBuilder text = new StringBuilder();
        List<Element> children = new ArrayList<>();
        while (nextChild(text, size)) {
            if (isToolData && Labels.isIgnoredInToolData(start.name(), name())) {
                skip();
            } else if (!isToolData && Labels.isCosmetic(name())) {
                Element cosmetic = start();
                boolean holdsValue = readCosmetic(new CosmeticWords(start.name(), name()), size, children);
                note = holdsValue || !cosmetic.name().equals("graphics") ? cosmetic : note;
            } else {
                children.add(read(size, isToolData));
            }
        }
        Element element = new Element(start.name(), start.attributes(), text.toString(), children, start.location());
        if (note != null) {
            Labels.requireValueBeside(note, element);
        }
        for (Element child : children) {
            if (child.name().equals(Labels.TOOL_DATA) && !Setting.valueOf(child).isEmpty()) {
                Labels.requireValueBeside(child, element);
            }
        }
        return element;
    }

    /** Reads a part of a cosmetic label, and keeps what counts as a tool's data. Returns whether it holds a value. */
    private boolean readCosmetic(CosmeticWords words, LimitedTotal size, List<Element> toolData)
            throws XMLStreamException {
        String name = name();
        if (Labels.mayHaveStrayed(name)) {
            toolData.add(Labels.asToolData(read(size, true)));
            return false;
        }
        if (name.equals(Labels.TOOL_DATA) || Labels.isAnalysis(name) || Labels.isStyle(name)) {
            seekToolData(() -> toolData.add(read(size, true)));
            return false;
        }
        Element start = start();
        Labels.refuseIfMisplaced(start);
        if (words.isSetting(start)) {
            toolData.add(Labels.asToolData(read(size, true)));
            return false;
        }
        words.settingsIn(start).ifPresent(settings -> toolData.add(Labels.asToolData(charged(settings, size))));
        boolean isGraphics = name.equals("graphics");
        boolean holdsValue = Setting.holdsValue(start) || (isGraphics && start.hasAny(Element.VALUE_HOLDERS));
        StringBuilder text = new StringBuilder();
        while (nextChild(isGraphics ? text : null, size)) {
            holdsValue |= readCosmetic(words, size, toolData);
        }
        return holdsValue || !Element.SPACE.matchesAllOf(text);
    }

    /** Moves to the end of the element just entered. At each tool's data in it, the reader takes over for that. */
    void seekToolData(ElementReader toolData) throws XMLStreamException {
        if (name().equals(Labels.TOOL_DATA)) {
            toolData.read();
        } else if (Labels.isAnalysis(name())) {
            skip();
        } else {
            Labels.refuseIfMisplaced(start());
            while (nextChild()) {
                seekToolData(toolData);
            }
        }
    }

    /**
     * Reads the tool's data just entered, which may be too large to keep. Passes on each element of it, with its text and
     * those children that hold its name or value, and with the elements around it.
     */
    Element scan(List<Element> around, BiConsumer<Element, List<Element>> visitor) throws XMLStreamException {
        Element start = start();
        List<Element> path = Stream.concat(around.stream(), Stream.of(start)).toList();
        LimitedTotal size = new LimitedTotal(Limit.XML_NODE);
        StringBuilder text = new StringBuilder();
        List<Element> values = new ArrayList<>();
        while (nextChild(text, size)) {
            if (Labels.isIgnoredInToolData(start.name(), name())) {
                skip();
            } else {
                Element child = scan(path, visitor);
                if (Setting.holdsNameOrValue(child)
                        && values.stream().map(Element::name).noneMatch(child.name()::equals)) {
                    values.add(child);
                }
            }
        }
        Element element = new Element(start.name(), start.attributes(), text.toString(), values, start.location());
        visitor.accept(element, around);
        return element;
    }

    /** Moves to the end of the element just entered. */
    private void skip() throws XMLStreamException {
        while (nextChild()) {
            skip();
        }
    }

    Location location() {
        return XmlInput.location(file, reader.getLocation());
    }
}
