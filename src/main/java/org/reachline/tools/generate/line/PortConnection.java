package org.reachline.tools.generate.line;

/** A wire between two ports, each written {@code instance.port}. */
public record PortConnection(String source, String target) {
    public String text() {
        return "connect " + source + " -> " + target;
    }
}
