package collection

import "atoll/internal/data/trig"

// Enclose makes a the polygon with these corners. Its sides are straight in degrees, and distances are from its middle.
func (a *Area) Enclose(corners []Point) {
	var x, y, z float64
	for _, p := range corners {
		level, around := trig.Cos(radians(p.Latitude)), radians(p.Longitude)
		x, y, z = x+float64(level*trig.Cos(around)), y+float64(level*trig.Sin(around)), z+trig.Sin(radians(p.Latitude))
	}
	a.Corners, a.Unit, a.Centre = corners, 1, Point{trig.Atan2(y, x) / degree, trig.Atan2(z, trig.Hypot(x, y)) / degree}
}

// encloses counts the sides that a line from p to the east crosses.
func (a *Area) encloses(p Point) (inside bool) {
	from := a.Corners[len(a.Corners)-1]
	for _, to := range a.Corners {
		if to.Latitude > p.Latitude != (from.Latitude > p.Latitude) &&
			p.Longitude < (from.Longitude-to.Longitude)*(p.Latitude-to.Latitude)/(from.Latitude-to.Latitude)+to.Longitude {
			inside = !inside
		}
		from = to
	}
	return inside
}

func boundsOf(corners []Point) (least, most Point) {
	least, most = corners[0], corners[0]
	for _, p := range corners {
		least, most = Point{min(least.Longitude, p.Longitude), min(least.Latitude, p.Latitude)}, Point{max(most.Longitude, p.Longitude), max(most.Latitude, p.Latitude)}
	}
	return least, most
}
