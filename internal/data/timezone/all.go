package timezone

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// All names a zone for each way in which a session's clock can have run since 1970. The likeliest come first.
var All = sync.OnceValue(func() []string {
	var hours, others []string
	for minutes := -14*60 + 1; minutes <= 14*60; minutes++ {
		name := fmt.Sprintf("+%02d:%02d", minutes/60, minutes%60)
		if minutes < 0 {
			name = fmt.Sprintf("-%02d:%02d", -minutes/60, -minutes%60)
		}
		if minutes%60 == 0 {
			hours = append(hours, name)
		} else {
			others = append(others, name)
		}
	}
	return slices.Concat(hours, strings.Fields(changing), others)
})

// changing has one name for each history of offsets that is not constant. Databases differ on which names are only links.
const changing = `
Africa/Algiers Africa/Bissau Africa/Cairo Africa/Casablanca Africa/Ceuta Africa/El_Aaiun Africa/Juba Africa/Khartoum Africa/Monrovia Africa/Ndjamena
Africa/Sao_Tome Africa/Tripoli Africa/Tunis Africa/Windhoek America/Adak America/Anchorage America/Araguaina America/Argentina/Buenos_Aires
America/Argentina/Catamarca America/Argentina/Cordoba America/Argentina/Jujuy America/Argentina/La_Rioja America/Argentina/Mendoza
America/Argentina/Rio_Gallegos America/Argentina/Salta America/Argentina/San_Juan America/Argentina/San_Luis America/Argentina/Tucuman
America/Argentina/Ushuaia America/Asuncion America/Bahia America/Bahia_Banderas America/Barbados America/Belem America/Belize America/Boa_Vista
America/Bogota America/Boise America/Cambridge_Bay America/Campo_Grande America/Cancun America/Caracas America/Chicago America/Chihuahua
America/Ciudad_Juarez America/Costa_Rica America/Coyhaique America/Cuiaba America/Danmarkshavn America/Dawson America/Dawson_Creek America/Denver
America/Detroit America/Edmonton America/Eirunepe America/El_Salvador America/Ensenada America/Fort_Nelson America/Fort_Wayne America/Fortaleza
America/Glace_Bay America/Godthab America/Goose_Bay America/Grand_Turk America/Guatemala America/Guayaquil America/Guyana America/Halifax
America/Havana America/Hermosillo America/Indiana/Knox America/Indiana/Marengo America/Indiana/Petersburg America/Indiana/Tell_City
America/Indiana/Vevay America/Indiana/Vincennes America/Indiana/Winamac America/Inuvik America/Iqaluit America/Jamaica America/Juneau
America/Kentucky/Louisville America/Kentucky/Monticello America/Lima America/Los_Angeles America/Maceio America/Managua America/Manaus
America/Martinique America/Matamoros America/Mazatlan America/Menominee America/Merida America/Metlakatla America/Mexico_City America/Miquelon
America/Moncton America/Monterrey America/Montevideo America/Montreal America/New_York America/Nome America/Noronha America/North_Dakota/Beulah
America/North_Dakota/Center America/North_Dakota/New_Salem America/Ojinaga America/Paramaribo America/Port-au-Prince America/Porto_Acre
America/Porto_Velho America/Punta_Arenas America/Rainy_River America/Rankin_Inlet America/Recife America/Resolute America/Santarem
America/Santo_Domingo America/Sao_Paulo America/Scoresbysund America/Sitka America/St_Johns America/Swift_Current America/Tegucigalpa America/Thule
America/Vancouver America/Whitehorse America/Yakutat Antarctica/Casey Antarctica/Davis Antarctica/Macquarie Antarctica/Mawson Antarctica/McMurdo
Antarctica/Palmer Antarctica/Rothera Antarctica/Troll Antarctica/Vostok Arctic/Longyearbyen Asia/Almaty Asia/Amman Asia/Anadyr Asia/Aqtau Asia/Aqtobe
Asia/Ashgabat Asia/Atyrau Asia/Baghdad Asia/Bahrain Asia/Baku Asia/Barnaul Asia/Beirut Asia/Bishkek Asia/Chita Asia/Choibalsan Asia/Chongqing
Asia/Colombo Asia/Dacca Asia/Damascus Asia/Dili Asia/Dushanbe Asia/Famagusta Asia/Gaza Asia/Hebron Asia/Ho_Chi_Minh Asia/Hong_Kong Asia/Hovd
Asia/Irkutsk Asia/Istanbul Asia/Jerusalem Asia/Kamchatka Asia/Karachi Asia/Kathmandu Asia/Khandyga Asia/Krasnoyarsk Asia/Kuala_Lumpur Asia/Magadan
Asia/Manila Asia/Nicosia Asia/Novokuznetsk Asia/Novosibirsk Asia/Omsk Asia/Oral Asia/Pontianak Asia/Pyongyang Asia/Qostanay Asia/Qyzylorda
Asia/Sakhalin Asia/Samarkand Asia/Seoul Asia/Srednekolymsk Asia/Taipei Asia/Tashkent Asia/Tbilisi Asia/Tehran Asia/Thimbu Asia/Tomsk Asia/Ust-Nera
Asia/Vladivostok Asia/Yakutsk Asia/Yekaterinburg Asia/Yerevan Atlantic/Azores Atlantic/Bermuda Atlantic/Canary Atlantic/Cape_Verde Atlantic/Faeroe
Atlantic/Madeira Atlantic/Stanley Australia/ACT Australia/Adelaide Australia/Brisbane Australia/Broken_Hill Australia/Currie Australia/Eucla
Australia/LHI Australia/Lindeman Australia/Melbourne Australia/Perth CET Chile/EasterIsland EET Eire Europe/Andorra Europe/Astrakhan Europe/Belgrade
Europe/Bratislava Europe/Bucharest Europe/Budapest Europe/Busingen Europe/Chisinau Europe/Gibraltar Europe/Helsinki Europe/Kaliningrad Europe/Kiev
Europe/Kirov Europe/Lisbon Europe/Madrid Europe/Malta Europe/Minsk Europe/Monaco Europe/Moscow Europe/Riga Europe/Rome Europe/Samara Europe/Saratov
Europe/Simferopol Europe/Sofia Europe/Tallinn Europe/Tirane Europe/Ulyanovsk Europe/Vienna Europe/Vilnius Europe/Volgograd Europe/Warsaw
Indian/Chagos Indian/Mauritius Kwajalein NZ-CHAT Pacific/Apia Pacific/Bougainville Pacific/Efate Pacific/Enderbury Pacific/Fakaofo Pacific/Fiji
Pacific/Galapagos Pacific/Guam Pacific/Kiritimati Pacific/Kosrae Pacific/Nauru Pacific/Norfolk Pacific/Noumea Pacific/Pitcairn Pacific/Rarotonga
Pacific/Tongatapu America/Santiago Europe/Athens WET`
