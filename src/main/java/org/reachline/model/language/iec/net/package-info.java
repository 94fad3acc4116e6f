/** Writes the cases of a controller as the places, transitions, ports and requirements of one basic module. */
package org.reachline.model.language.iec.net;
