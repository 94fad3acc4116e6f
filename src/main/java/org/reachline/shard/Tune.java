package org.reachline.shard;
public final class Tune {
    public static double get(String name, double otherwise) {
        String p = System.getProperty(name.replaceAll("@.*", ""));
        if (p != null) return Double.parseDouble(p);
        try {
            for (String line : java.nio.file.Files.readAllLines(java.nio.file.Path.of("/tmp/tune"))) {
                for (String pair : line.split(" ")) if (pair.startsWith(name + "=")) return Double.parseDouble(pair.substring(name.length() + 1));
            }
        } catch (java.io.IOException e) { }
        return otherwise;
    }
}
