/** A synthetic plant as immutable data: its library of equipment, its lines and their modes, and how large they are. */
package org.reachline.generate.plant;
