package org.reachline.model.language.xml;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.InputStream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.codehaus.stax2.XMLInputFactory2;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;

/** Parses XML within the limits on depth and texts. It reads no DTD and no entity, so it opens no other file. Thread-safe. */
public final class XmlInput {
    private static final int MOST_CHARACTERS_IN_A_TEXT = 1 << 20;
    private static final XMLInputFactory FACTORY = factory();

    /** Makes something of a whole document. */
    public interface StreamReader<T> {
        T read(XMLStreamReader xml) throws XMLStreamException;
    }

    private XmlInput() {}

    /** Throws {@link ModelException} if the content is no XML. */
    public static <T> T read(String file, InputStream content, StreamReader<T> document) {
        try {
            return document.read(FACTORY.createXMLStreamReader(content));
        } catch (XMLStreamException e) {
            String cause = "cannot read the XML: "
                    + String.valueOf(e.getMessage()).lines().findFirst().orElse("");
            throw e.getLocation() == null
                    ? new ModelException(file, cause)
                    : new ModelException(location(file, e.getLocation()), cause);
        }
    }

    public static Location location(String file, javax.xml.stream.Location place) {
        return new Location(file, place.getLineNumber(), place.getColumnNumber());
    }

    /** Takes a document's DTD. A default is quoted in an attribute list, or comes from a parameter entity. */
    public static void refuseDefaults(String declarations, Location location) {
        for (String declaration : Splitter.on("<!").split(declarations)) {
            if ((declaration.startsWith("ATTLIST") && CharMatcher.anyOf("\"'").matchesAnyOf(declaration))
                    || (declaration.startsWith("ENTITY") && declaration.contains("%"))) {
                throw new ModelException(
                        location,
                        "an attribute's default in a DTD is not supported; write the attribute on each element");
            }
        }
    }

    private static XMLInputFactory factory() {
        XMLInputFactory factory = new WstxInputFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
        factory.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
        factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, Limit.NESTING.maximum());
        factory.setProperty(WstxInputProperties.P_MAX_TEXT_LENGTH, MOST_CHARACTERS_IN_A_TEXT);
        return factory;
    }
}
