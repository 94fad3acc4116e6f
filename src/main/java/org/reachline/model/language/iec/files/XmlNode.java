package org.reachline.model.language.iec.files;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.st.StLexer;
import org.reachline.model.language.xml.XmlInput;
import org.reachline.platform.memory.JobBudget;

/**
 * An element of an IEC 61499 file, which is never changed.
 *
 * @param attributes by their names in lower case, since editors differ in that
 */
public record XmlNode(
        String tag, Map<String, String> attributes, String text, List<XmlNode> children, Location location) {
    /** The root elements of the files that can be checked or imported. */
    public static final Set<String> ROOTS = Set.of("FBType", "SubAppType", "System", "AdapterType", "GlobalConstants");

    /** Throws {@link ModelException} if the content is no XML. */
    public static XmlNode read(String file, InputStream content) {
        return XmlInput.read(file, content, xml -> {
            XmlNode document = content("", Map.of(), new Location(file, 1, 1), xml, new LimitedTotal(Limit.ELEMENTS));
            return document.children().getFirst();
        });
    }

    private static XmlNode content(
            String tag, Map<String, String> attributes, Location location, XMLStreamReader xml, LimitedTotal elements)
            throws XMLStreamException {
        StringBuilder text = new StringBuilder();
        List<XmlNode> children = new ArrayList<>();
        while (true) {
            int event = xml.next();
            Location here = XmlInput.location(location.file(), xml.getLocation());
            switch (event) {
                case XMLStreamConstants.START_ELEMENT -> {
                    elements.spend(1 + xml.getAttributeCount(), here);
                    JobBudget.spend(1);
                    Map<String, String> own = new HashMap<>();
                    for (int index = 0; index < xml.getAttributeCount(); index++) {
                        own.put(
                                xml.getAttributeLocalName(index).toLowerCase(Locale.ROOT),
                                xml.getAttributeValue(index));
                    }
                    children.add(content(xml.getLocalName(), own, here, xml, elements));
                }
                case XMLStreamConstants.END_ELEMENT, XMLStreamConstants.END_DOCUMENT -> {
                    return new XmlNode(
                            tag, attributes, text.toString().isBlank() ? "" : text.toString(), children, location);
                }
                case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA -> text.append(xml.getText());
                case XMLStreamConstants.DTD -> XmlInput.refuseDefaults(xml.getText(), here);
                default -> {} // Comments and processing instructions mean nothing.
            }
        }
    }

    /** Returns an attribute, or "" if there is none. */
    public String get(String attribute) {
        return attributes.getOrDefault(attribute.toLowerCase(Locale.ROOT), "").strip();
    }

    public String name() {
        String name = get("Name");
        Limit.NAME_LENGTH.check(name.length(), location);
        if (name.isEmpty()) {
            throw error("this " + tag + " has no Name");
        }
        return name;
    }

    /** Returns its name in the form in which names are compared. */
    public String key() {
        return StLexer.upper(name());
    }

    /** Returns the children with any of some tags, in the file's order. */
    public List<XmlNode> all(String... tags) {
        List<String> wanted = List.of(tags);
        return children.stream().filter(child -> wanted.contains(child.tag)).toList();
    }

    public Optional<XmlNode> first(String... tags) {
        return all(tags).stream().findFirst();
    }

    /** Returns the elements with a tag in the children with another. */
    public List<XmlNode> within(String parent, String... tags) {
        return all(parent).stream().flatMap(child -> child.all(tags).stream()).toList();
    }

    /** Returns this element and all below it. */
    public Stream<XmlNode> subtree() {
        return Stream.concat(Stream.of(this), children.stream().flatMap(XmlNode::subtree));
    }

    public ModelException error(String cause) {
        return new ModelException(location, cause);
    }

    public ModelException unsupported(String construct) {
        return error("not supported: " + construct);
    }
}
