/**
 * The stored form of counted states: self-contained parts, and the manifest that makes some of them a whole graph.
 *
 * <p>After the count, each owner cuts its markings into {@code GraphPart}s of a few megabytes, and stores them. The
 * manifest names each part by its SHA-256 and is written last, so a graph is visible only once it is whole and durable.
 */
package org.reachline.states.part;
