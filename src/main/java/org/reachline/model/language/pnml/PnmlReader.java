package org.reachline.model.language.pnml;

import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import org.reachline.model.Model;
import org.reachline.model.language.diagnostic.ModelException;

/** Reads a PNML document that holds one place/transition net. */
public final class PnmlReader {
    private static final Pattern COLOURED_TYPE = Pattern.compile("(?i)symmetricnet|highlevel|hlpn|hlcore|colou?red");

    private final XmlCursor xml;
    private final NetBuilder builder = new NetBuilder();
    private final ForeignNodes foreignNodes = new ForeignNodes();

    /** A net, and what its file says beyond it. */
    public record ReadNet(Model model, List<UnreadToolData> unread) {}

    private PnmlReader(XmlCursor xml) {
        this.xml = xml;
    }

    /**
     * Throws {@link ModelException} for anything else. The caller limits the length of the content.
     *
     * @param ignoredTools those whose unknown data is taken for layout
     */
    public static ReadNet read(String file, InputStream content, List<String> ignoredTools) {
        ToolDataWatcher watcher = new ToolDataWatcher(Set.copyOf(ignoredTools));
        return XmlCursor.read(file, content, xml -> {
            xml.watchWith(watcher);
            return new ReadNet(new PnmlReader(xml).document(), watcher.unread());
        });
    }

    private Model document() throws XMLStreamException {
        xml.nextChild();
        Element root = xml.start();
        if (!root.name().equals("pnml")) {
            throw root.error("this XML is not PNML: its root element is <" + root.name() + ">, not <pnml>");
        }
        Element net = null;
        while (xml.nextChild()) {
            if (!xml.name().equals("net")) {
                xml.seekToolData(() -> toolData(root));
            } else if (net == null) {
                net = net();
            } else {
                throw xml.start().error("the file holds more than one net; save each in a file of its own");
            }
        }
        // Reading on to the end finds a second document, and makes gzip verify its checksum.
        xml.nextChild();
        if (net == null) {
            throw root.error("the file holds no <net>");
        }
        foreignNodes.refuseThoseOf(builder::has);
        return builder.build(net);
    }

    private Element net() throws XMLStreamException {
        Element net = xml.start();
        String type = net.attributes().getOrDefault("type", "");
        if (COLOURED_TYPE.matcher(type).find()) {
            throw net.error("the net has the type " + type + ": " + Labels.COLOURED);
        }
        page(net);
        return net;
    }

    private void page(Element page) throws XMLStreamException {
        while (xml.nextChild()) {
            switch (xml.name()) {
                case "page" -> page(xml.start());
                case "place", "transition", "arc", "referencePlace", "referenceTransition" ->
                    builder.add(foreignNodes.takeFrom(xml.read()));
                case String name
                when name.equals(Labels.TOOL_DATA) || Labels.isNetData(name) -> xml.seekToolData(() -> toolData(page));
                default -> throw Labels.refusal(xml.start(), page.toString());
            }
        }
    }

    private void toolData(Element page) throws XMLStreamException {
        String tool = Setting.toolOf(xml.start());
        var _ = xml.scan(List.of(), (data, around) -> {
            Element owner = new Element(page.name(), page.attributes(), "", List.of(), data.location());
            foreignNodes.judge(owner, data, around, tool);
        });
    }
}
